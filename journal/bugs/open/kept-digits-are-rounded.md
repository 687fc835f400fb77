# Some digits that MySQL keeps in DOUBLE(M,D) are rounded (open)

**Found by** the author of the [fix for `ALTER TABLE`](../fixed/schema/alter-rounds-doubles.md).

**Symptom.** After `MODIFY` from `DOUBLE(10,4)` to `DOUBLE(10,2)`, MySQL keeps 1.2345. Twinleaf stores 1.23 if a `VIRTUAL` column or an indexed
expression reads the column, if a statement copies the value to a column of that type, or if a channel updates the row.

**Cause.** Every assignment rounds, whereas MySQL copies the bytes between two `DOUBLE` columns. A channel assigns all columns of a row.
Twinleaf also stores the values of `VIRTUAL` columns, which can depend on the scale as `CONCAT(price)` does, so the job computes them from a
converted copy of the column.

**Test.** The cases `reduced-scale-of-double-with-virtual-column` and `copy-of-double-with-reduced-scale` in
`tests/differential/test_open_differences.py` are expected to fail.

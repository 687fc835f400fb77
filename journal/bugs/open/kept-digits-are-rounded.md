# Some digits that MySQL keeps in DOUBLE(M,D) are rounded (open)

**Found by** the author of the [fix for `ALTER TABLE`](../fixed/schema/alter-rounds-doubles.md).

**Symptom.** After `MODIFY` from `DOUBLE(10,4)` to `DOUBLE(10,2)`, MySQL keeps 1.2345. Twinleaf stores 1.23 if a `VIRTUAL` column or an indexed
expression reads the column. It also rounds the copy of a `DOUBLE` column by a generated column or through a `UNION`,
and a computed value that MySQL passes through a temporary table, such as the `SUM` of a derived table.
[Other copies](../fixed/sql/copy-of-double-is-rounded.md) keep their digits.

**Cause.** Twinleaf stores the values of `VIRTUAL` columns, which can depend on the scale as `CONCAT(price)` does, so the job computes them from a
converted copy of the column. Schema jobs, the repair after `FORCE` and writers would all have to mark the copy by a generated column, or
they would store different values. The result of a `UNION` does not record whether each operand is a column.

**Tests.** The cases `reduced-scale-of-double-with-virtual-column`, `copy-of-double-by-generated-column`, `copy-of-double-through-union` and
`copy-of-double-from-temporary-table` in `tests/differential/test_open_differences.py` are expected to fail.

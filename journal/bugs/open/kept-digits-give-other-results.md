# The further digits of a DOUBLE(M,D) give other results than in MySQL (open)

**Found by** independent model-run tests of the fixes for [`ALTER TABLE`](../fixed/schema/alter-rounds-doubles.md) and for
[copies](../fixed/sql/copy-of-double-is-rounded.md), which keep such digits.

**Symptom.** If a `DOUBLE(10,2)` holds 1.2345, `NULLIF` and `IN` with a subquery take it as different from another such column with 1.23. In MySQL,
they are equal unless the subquery is read through an index. A `STORED` column with `CONCAT(price)` keeps its text after `ALTER TABLE` has lowered D,
as in MySQL. But MySQL computes it anew with the next copy of the table.

**Cause.** Only [other comparisons](../fixed/sql/comparison-sees-kept-digits.md) round their operands. Rounding those of every subquery would
prevent its index lookups, and rewriting `NULLIF` could change the type of stored keys. A schema job does not recompute a value whose inputs keep their types.

**Tests.** The cases `kept-digits-in-subquery`, `kept-digits-in-nullif` and `stored-text-of-double-after-table-copy` in
`tests/differential/test_open_differences.py` are expected to fail.

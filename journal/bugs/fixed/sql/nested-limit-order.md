# A nested `LIMIT` did not take the first rows of the index

**Found by** an independent model-run test of queries and plans.

**Symptom.** A `LIMIT` without `ORDER BY` in a derived table, view, subquery or operand of `UNION` returned rows that
depended on the partitions.

**Cause.** Only the outermost block got the order of its index.

**Fix.** `OrderNestedLimitedRows` gives it to all blocks.

**Cost.** Such a block merges the rows of all partitions, as the outermost one does.

**Test.** `tests/sql/answers/nested_limits.test`.

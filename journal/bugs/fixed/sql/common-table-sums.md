# Two references to a common table had different sums

**Found by** the independent model-run test of query plans.

**Symptom.** With `SUM` of a `DOUBLE` in a common table, `WHERE seller >= 0 AND total = (SELECT MAX(total) FROM r)`
found no row. `AVG`, the variances, `GROUP_CONCAT` and the JSON aggregates differed between references too, and nothing
made two runs of a `LIMIT` with ties choose the same rows.

**Cause.** Each reference was planned alone. A pushed condition chose another index, and so another order of rows.

**Fix.** The logical plan records which query blocks are copies of one another. A block into which no condition can be
pushed runs once. Any other block keeps the conditions of each reference, and gets aggregates that do not depend on the
order of their rows. [The design entry](../../../design/common-tables.md) has the options.

**Test.** `tests/sql/answers/common_tables.test`, `tests/sql/plans/common_tables.test` and
`test_references_to_a_common_table_have_equal_sums`.

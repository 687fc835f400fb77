# Two references to a common table have different sums (open)

**Found by** the independent model-run test of query plans.

**Symptom.** With `SUM` of a `DOUBLE` in a common table, `WHERE seller >= 0 AND total = (SELECT MAX(total) FROM r)`
finds no row. The order within `JSON_ARRAYAGG` can differ too.

**Cause.** Each reference is planned alone. A pushed condition chooses another index, and so another order of additions.

**Fix.** Not attempted. One shared run would hold all groups in memory, and read the whole table for a query of one
group. A `DECIMAL` sum avoids it.

**Test.** `test_references_to_a_common_table_have_equal_sums` is expected to fail.

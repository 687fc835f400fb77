# A condition captured the id of a row that was not changed

**Found by** the independent model-run test of connectors.

**Symptom.** `UPDATE jobs SET ... WHERE LAST_INSERT_ID(id) ORDER BY id LIMIT 1` changed row 1 and reported another id.

**Cause.** The condition ran for all rows, below the sort and the limit. MySQL reads the index in order, and stops.

**Fix.** Conditions that assign session state run between the sort and the limit, if an index has that order. Such a
statement can lock all rows that its other conditions match, so `SKIP LOCKED` keeps its former plan.

**Test.** `tests/sql/answers/assigning_conditions.test` and `tests/cluster/transactions/test_assigning_conditions.py`.

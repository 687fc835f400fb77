# A subquery that claims a row ran twice

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `UPDATE ... WHERE id = (SELECT ... LIMIT 1 FOR UPDATE SKIP LOCKED)` changed no row in 30% of calls with
three workers, if a global index found `id`.

**Cause.** The index search and the row fetch each had a copy of the subquery, and the second could claim another row.
So had each field of a row subquery, and each reference to a common table.

**Fix.** An uncorrelated subquery is planned once for the aggregator. The fields and references share one buffer of
rows.

**Test.** `tests/sql/plans/calls.test`.

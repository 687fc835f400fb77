# Materialized views and indexed expressions ignored collation_connection

**Found by** an independent model-run test of upgrades. The [fix for created texts](function-result-collation.md) caused most of it.

**Symptom.** With `utf8mb4_bin`, a materialized view with `GROUP BY TO_BASE64(token)` merged groups that its query kept apart. The search
`(TO_BASE64(token) = 'ABCD') = 1` gained a row once that comparison had an index.

**Cause.** A read of the view bound created texts in the default collation, and the match with an index ignored the collation of an inner comparison.

**Fix.** A materialized view is read like a plain one. Its stored form is unchanged, because it has a group for each spelling of a key. The match
with a view or an index ignores the connection's collation only where no comparison, minimum or maximum depends on it.

**Cost.** With another connection collation than the default, a view reads its table if it has `MIN` or `MAX` of a created text, or compares two
such texts. Queries of the table match the view's other filters and aggregates again.

**Tests.** `CreatedTextTest`.

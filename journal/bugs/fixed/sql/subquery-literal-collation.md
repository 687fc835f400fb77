# Literals from a subquery overrode the collation of a column

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** `DELETE ... WHERE code IN (SELECT 'abc' UNION ALL SELECT 'q')` also removed `ABC` from an `ascii_bin`
column. Other collations got a false error 1267.

**Cause.** Each output of a subquery, aggregate or window became a column with implicit coercibility. So did a value
that the aggregator computes for a leaf, such as `DATABASE()`.

**Fix.** Column and subquery nodes keep the coercibility of their expression, also in the node protocol.

**Test.** `tests/sql/answers/subquery_collations.test`.

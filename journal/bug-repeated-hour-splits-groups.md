# A repeated local time split groups and broke the order

**Found by** the independent model-run test of the SQL fixes.

**Symptom.** With `SHARD KEY (region, created)`, `WHERE created = ... GROUP BY region` returned each group twice in the
hour that the time zone repeats. With an index on `(created, n)`, `ORDER BY n` and `MAX(n)` were wrong too.

**Cause.** The planner took the equality to fix that part of the key.

**Fix.** A value of a type that can equal several keys fixes none. So the rows of one `TIMESTAMP` value are sorted, even
if an index has their order, and their groups are merged on the aggregator.

**Test.** `tests/sql/answers/sharding_faults.test`.

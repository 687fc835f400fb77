# A repeated local time split groups, and breaks the order

**Found by** the independent model-run test of the SQL fixes.

**Symptom.** With `SHARD KEY (region, created)`, `WHERE created = ... GROUP BY region` returned each group twice in the
hour that the time zone repeats. With an index on `(created, n)`, `ORDER BY n` and `MAX(n)` are wrong too.

**Cause.** The planner takes the equality to fix that part of the key. The same holds for a `BIGINT` and a `DOUBLE` from
2^53.

**Fix.** Such a value no longer fixes a part of the shard key, so its groups are merged on the aggregator. **The order
through an index is open.** Commit 317c01b also sorted the rows of each `TIMESTAMP` value. That was undone, because a
locking read with `LIMIT 1` then locked all of them, in every time zone. A fix must decide by the value, at run time.

**Test.** `tests/sql/answers/sharding_faults.test`. `test_rows_of_a_repeated_local_time_are_ordered` is expected to
fail.

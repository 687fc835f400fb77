# A repeated local time split groups and broke the order

**Found by** the independent model-run test of the SQL fixes.

**Symptom.** With `SHARD KEY (region, created)`, `WHERE created = ... GROUP BY region` returned each group twice in the
hour that the time zone repeats. With an index on `(created, n)`, `ORDER BY n` and `MAX(n)` were wrong too.

**Cause.** The planner took the equality to fix that part of the key. The same held for a `BIGINT` and a `DOUBLE` from
2^53.

**Fix.** A statement with such an equality gets a second plan, which searches both instants and sorts their rows. Each
execution chooses by the value, or by the time zone if the value comes from a row. That doubles the planning and the
cached size of these statements.

Commit 317c01b sorted in the only plan. It was undone, because a locking read with `LIMIT 1` then locked all rows of the
value, in every time zone.

**Test.** `ambiguous_keys.test` and `shard_key_values.test` in `tests/sql/answers`.

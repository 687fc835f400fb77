# No search used a global key with a prefix

**Found by** the independent model-run test of the core.

**Symptom.** With `UNIQUE (email(191))`, `WHERE email = ?` scanned all partitions. An `UPDATE` of one row by that key
locked the whole table. The answers were right, and the key was enforced.

**Cause.** `EvaluateGlobalIndex` routed only by whole columns, and skipped any other global index.

**Fix.** The first idea was to route by the prefix of the searched value. That would lose rows: under a Unicode collation, a text
with ignorable or expanded characters equals the value but has another prefix, and so another partition. The plan now searches
the index in all partitions, with the key ranges that a local prefix index uses, and fetches the rows. For binary strings, simple
collations and non-unique indexes, equal values have one key, and `IntervalRouter` sends the search to its partition alone.
The search keeps the lock of the entry while it locks the row, so no comparison of the two is needed.

**Tests.** `test_update_by_a_prefix_key_locks_only_its_row` and `tests/sql/plans/global_prefix_indexes.test`.

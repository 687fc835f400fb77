# No search uses a global key with a prefix (open)

**Found by** the independent model-run test of the core.

**Symptom.** With `UNIQUE (email(191))`, `WHERE email = ?` scans all partitions. An `UPDATE` of one row by that key
locks the whole table. The answers are right, and the key is enforced.

**Cause.** `EvaluateGlobalIndex` routes only by whole columns.

**Fix.** None was tried. The route needs the prefix of the searched value, and `FetchRows` must compare a locked entry's
prefix with its row.

**Test.** `test_update_by_a_prefix_key_locks_only_its_row` is expected to fail.

# MIN() with SKIP LOCKED locked a row in each partition

**Found by** the independent model-run test of transactions.

**Symptom.** After `SELECT MIN(id) ... FOR UPDATE SKIP LOCKED`, other workers found a short queue empty.

**Cause.** Each partition locked its own first row.

**Fix.** An indexed extreme of one table is planned as `ORDER BY ... LIMIT 1`, which finds its candidates without locks.

**Test.** `test_skip_locked_leaves_later_rows_to_other_workers`.

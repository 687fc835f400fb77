# COMMIT ended the snapshot of LOCK TABLES

**Found by** the independent model-run test of clients and connectors.

**Symptom.** A read after `COMMIT`, `ROLLBACK`, `CHECK TABLE` or `FLUSH` saw later writes.

**Cause.** The snapshot was an ordinary transaction.

**Fix.** It is read-only, so those statements now keep it. As with the locks of MySQL, `BEGIN` ends it.

**Test.** `TransactionControlTest.SnapshotOfLockTablesLastsUntilUnlockTables`.

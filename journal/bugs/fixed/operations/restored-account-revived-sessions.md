# A restore gave the sessions of a dropped account their privileges back

**Found by** an independent model-run test of upgrades and backups.

**Symptom.** After `DROP USER` and `RESTORE ... WITH ACCOUNTS`, an old session deleted rows again.

**Cause.** Sessions recognize their account by its random id, and the restore stored the id of the backup.

**Fix.** A restored account gets a new id, as with `CREATE USER`.

**Cost.** A replication channel that the dropped account had started must be started again.

**Test.** `test_sessions_of_a_dropped_account_stay_without_privileges` failed without the fix.

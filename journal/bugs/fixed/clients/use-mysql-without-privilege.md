# Any account could run `USE mysql`

**Found by** an independent model-run review of the fix for [empty dumps](dump-of-all-databases-was-empty.md). No release had this bug.

**Symptom.** After `SET information_schema_stats_expiry`, the statement succeeded instead of giving 1044. The tables of that database stayed
unreadable.

**Cause.** The exemption for `mysqldump --all-databases` skipped the privilege check for every program.

**Fix.** Only `mysqldump` skips it. The name stays in the listing for all accounts, because a dump behind a proxy would otherwise be empty
without an error.

**Cost.** Behind a proxy that hides the program's name, such a dump fails with 1044 unless its account has a privilege on `mysql`.

**Test.** `PrivilegeTest.ListedMysqlDatabaseNeedsAPrivilegeForUse`.

# An unconfirmed session saw the names of tables and columns

**Found by** a review of the fixes of privileges.

**Symptom.** On an isolated aggregator, a dropped administrator could run `SHOW SCHEMA JOBS`, and prepare statements.

**Cause.** Neither asked the cluster to confirm the account.

**Fix.** Both give error 1213 until the account is confirmed.

**Test.** `AccountTest.ObsoleteAdministratorReadsNoDefinitionsOrGrants`.

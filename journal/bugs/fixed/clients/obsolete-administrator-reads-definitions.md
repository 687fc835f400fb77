# An obsolete administrator read all definitions and grants

**Found by** an independent model-run test of the fixes of accounts.

**Symptom.** A restarted aggregator admitted an administrator with a replaced password. For as long as that session ran only
`SHOW`, `PREPARE` and queries of `information_schema`, it read every definition and every account's grants.

**Cause.** These statements use the account's privileges without `Session::ConfirmAccount`.

**Fix.** Each statement confirms the account if that needs no request. A read of the catalog and `SHOW GRANTS FOR` also wait for
the confirmation.

**Cost.** `SHOW GRANTS FOR` gives error 1213 to an unconfirmed session of an isolated aggregator.

**Test.** `AccountTest.ObsoleteAdministratorReadsNoDefinitionsOrGrants` failed without the fix.

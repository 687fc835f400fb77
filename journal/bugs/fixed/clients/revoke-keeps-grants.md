# REVOKE left grants in place

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** After `REVOKE ALL ON *.*`, an account kept its grants on databases and tables, and `GRANT OPTION`. `REVOKE IF
EXISTS` and a revocation on `*.*` failed for all named accounts if one lacked the grant.

**Cause.** Only the form without `ON` removed all grants, and `ApplyGrant` required a stored grant.

**Fix.** All three statements behave as in MySQL 8.4.

**Test.** `test_revoke_all_on_all_objects_removes_every_grant` and `test_revoke_skips_an_account_without_the_grant` failed
without the fix.

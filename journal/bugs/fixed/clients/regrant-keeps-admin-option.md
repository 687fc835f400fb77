# A repeated grant of a role kept its admin option

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** After `GRANT r TO u`, the account could still grant `r`. MySQL 8.4 removes the option.

**Cause.** `GrantRole` only ever set it.

**Fix.** The statement replaces the option.

**Test.** `test_repeated_grant_of_a_role_replaces_its_admin_option` failed without the fix.

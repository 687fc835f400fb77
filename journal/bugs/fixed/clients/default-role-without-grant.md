# CREATE USER ... DEFAULT ROLE granted any role

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** An account with only `CREATE USER` created an account with the role `root`.

**Cause.** The clause grants its roles, but the authorization of account statements ignored it.

**Fix.** The clause and `GRANT role` share `CheckAdminOption`.

**Cost.** The clause needs `SUPER`, or each role `WITH ADMIN OPTION`, as in MySQL.

**Test.** `PrivilegeTest.DefaultRoleOfANewAccountNeedsTheRightToGrantIt` failed without the fix.

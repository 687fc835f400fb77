# CREATE USER sufficed to take over an administrator

**Found by** a review of the fixes of privileges.

**Symptom.** An account with only `CREATE USER` could change the password of `root`, or lock or drop another administrator.

**Cause.** Nothing corresponded to MySQL's `SYSTEM_USER`.

**Fix.** Changing an account that has `SUPER`, also through a role, needs `SUPER`. That privilege can already grant any role, so
it is the one to protect.

**Cost.** MySQL does not protect an account that has `SUPER` without `SYSTEM_USER`.

**Test.** `test_change_of_an_administrator_needs_more_than_create_user` failed without the fix.

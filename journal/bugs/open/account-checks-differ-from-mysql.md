# Some checks of accounts differ from MySQL's (open)

**Found by** reviews of the fixes of privileges.

**Symptom.** Each of these differs from MySQL:

- `RESTORE ... WITH ACCOUNTS` links roles by name, so a restored account gets the privileges of another account that now has its
  role's name. The promotion of a standby does the same.
- An account without `SUPER` that loads a dump becomes the definer of its views, without a warning.

**Cause,** from reading the code. A role is stored as a name, and only `SUPER` may name another definer.

**Test.** No test shows this bug yet.

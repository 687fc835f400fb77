# A dropped account's connection became a new account

**Found by** the independent model-run test of privileges, crashes and memory.

**Symptom.** After `DROP USER` and `CREATE USER`, the old connection had the new grants and could set the password.

**Cause.** Each statement found its account by name and host.

**Fix.** A new account has a random id, which the login records. A connection without an account also cannot list or
kill those of its user name.

**Test.** `AccountTest.ConnectionOfADroppedAccountDoesNotBecomeANewOne`.

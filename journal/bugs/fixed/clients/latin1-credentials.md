# A latin1 client could not log in with a non-ASCII name or password

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** The login got error 1045, although the same client had created the account.

**Cause.** The statement's password was converted to UTF-8, and the login's name was not.

**Fix.** A password keeps the bytes of its connection, as in MySQL, and the name of a `latin1` login is converted.

**Test.** `test_latin1_client_logs_in_with_its_own_name_and_password` failed without the fix.

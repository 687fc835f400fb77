# A grant in the database `*` was global

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** While the current database had the name `*`, `GRANT SELECT ON *` granted on all databases.

**Cause.** A stored grant cannot tell that name from the wildcard, and only the parser refused it.

**Fix.** The current database is checked too.

**Test.** `test_grant_on_a_current_database_named_like_the_wildcard_is_not_global` failed without the fix.

# Two privileges showed the definitions of all tables

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** `LOCK TABLES` or `CREATE TEMPORARY TABLES` on a database sufficed for `SHOW CREATE TABLE` of its tables.

**Cause.** Any privilege made a table visible.

**Fix.** These two show only the database, as in MySQL. A session always sees its temporary tables.

**Test.** `PrivilegeTest.LocksAndTemporaryTablesShowNoOtherTable` failed without the fix.

# ALTER TABLE accepted the lock of an alias

**Found by** an independent model-run test of the fixes of table locks.

**Symptom.** `ALTER TABLE t` succeeded under `LOCK TABLES t AS other WRITE`. MySQL answers with error 1100.

**Cause.** The statement named no alias to the check of the session's locks.

**Fix.** `ALTER TABLE` and `CREATE INDEX` need the lock of the name itself. As in MySQL, `TRUNCATE`, `RENAME` and `DROP` do not.

**Cost.** None.

**Test.** `test_lock_of_an_alias_permits_what_it_does_in_mysql`.

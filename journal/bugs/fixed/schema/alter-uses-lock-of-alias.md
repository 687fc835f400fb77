# ALTER TABLE accepted the lock of an alias

**Found by** an independent model-run test of the fixes of table locks.

**Symptom.** `ALTER TABLE t` succeeded under `LOCK TABLES t AS other WRITE`. MySQL answers with error 1100.

**Cause.** The statement named no alias to the check of the session's locks.

**Fix.** `ALTER TABLE` and `CREATE INDEX` need a lock of the name itself. As in MySQL, `TRUNCATE`, `RENAME` and `DROP` do not. An independent
test found that MySQL accepts a read lock there if an alias has the write lock, which the first fix refused.

**Cost.** None.

**Test.** `test_lock_of_an_alias_permits_what_it_does_in_mysql` and `test_table_with_a_read_lock_can_be_altered_if_its_alias_has_a_write_lock`.

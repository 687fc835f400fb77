# Aliases under LOCK TABLES were not enforced

**Symptom.** After `LOCK TABLES t READ`, the holder can run `SELECT * FROM t AS a`. MySQL returns error 1100.

**Cause.** `TableLocks::CheckOwnLocks` looked up the table, and neither the lock nor `planner::TableUse` recorded an alias.

**Fix.** Both record them. A query or a write needs each of its aliases, in the mode in which it uses it.

**Cost.** A program that used an alias without locking it, which the manual of release 0.4.0 allowed, now gets error 1100 as on
MySQL.

**Test.** `LockTablesTest.RefusesAnAliasThatWasNotLocked`, and the scenario `aliases` of `tests/differential/test_table_locks.py`.

# Aliases under LOCK TABLES are not enforced (open)

**Symptom.** After `LOCK TABLES t READ`, the holder can run `SELECT * FROM t AS a`. MySQL returns error 1100.

**Cause.** `TableLocks::CheckOwnLocks` looks up the table, and neither the lock nor `planner::TableUse` records an alias.

**Fix.** None was tried. Both need the alias of each table reference.

**Test.** `RefusesAnAliasThatWasNotLocked` is an expected failure.

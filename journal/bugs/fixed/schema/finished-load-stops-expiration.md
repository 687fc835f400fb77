# Row expiration stopped for seven days although no load was unfinished

**Found by** an independent model-run test of the fix of [interrupted loads](expiration-during-interrupted-load.md). No release had it.

**Symptom.** No row of a table expired for seven days after any of these:

- A script created the table with `foreign_key_checks = 0`, inserted nothing into it, and exited without `COM_QUIT`.
- A connection pool reset the session of a complete load.
- A complete dump was loaded by a session whose checks were off from its start.
- The table was renamed at the end of its load.
- `RESTORE ... UNTIL` restored a time after a child of the backup had been dropped.

**Cause.** The first three counted as interruptions. The master sees the end of a load by its locks, which keep the table's former name. The
restore waited for the number of children in the backup, not at the restored time.

**Fix.** Without `NO_AUTO_VALUE_ON_ZERO`, only an insertion marks a load, and a table without children must get rows itself. A reset or a change
of the user ends a load as `COM_QUIT` does. If a dump has saved the checks as off, the restored SQL mode shows its end. The master follows the
locks of the former name. A restore counts the children in its database after it has applied the log.

**Cost.** If such a script is the first part of a load, its empty table has the hold of six hours instead of seven days.

**Test.** `ExpirationHoldTest` and `PointInTimeRestoreTest.RowsExpireAlthoughAChildOfTheBackupWasDroppedLater`.

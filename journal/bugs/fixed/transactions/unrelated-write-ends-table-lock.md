# A write of another table ended a table lock

**Found by** the fault scenario `table-locks`, which had passed before. No release had the bug.

**Symptom.** A leaf paused and the master restarted. Just after both had returned, the holder of a read lock got error 1152.

**Cause.** After a gap in a lock's renewals, a leaf reports the SQL threads that have written meanwhile. The report had one
time for each thread, whatever the thread had written. So a write of any table counted. By reading, so could a write of the locked
table that the other leaves had refused. The logs do not show which of the two occurred; the simulator reproduces the first.

**Fix.** A leaf thread keeps the time of the last commit or prepare record for each coordinator and table. It updates that
time when the record commits, because a stalled log can commit long after the append. A thread is reported only for a locked
table, or while it has a branch in one. A branch that names no table still counts for every lock.

**Cost.** Each table of a committing branch takes two map updates and one queue entry. After 10 to 20 minutes, a coordinator's entries
are merged into one that counts for every lock, so dropped tables take no memory. A gap of that length can thus end a lock needlessly.

**Test.** `LockTablesFaultTest.SurvivesUnfencedWritesThatChangeNoLockedTable` and `TableLockFenceTest.OldWriteTimesTakeOneEntryForEachCoordinator`.

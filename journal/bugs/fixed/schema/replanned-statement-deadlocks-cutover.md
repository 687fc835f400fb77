# A replanned statement deadlocked with a cutover

**Found by** an independent model-run test of client histories.

**Symptom.** Before `FINALIZE UPGRADE`, a transaction's first write waited for a row lock while `TRUNCATE` or `RENAME` began. Every statement on
the table then stalled for 50 s, and got error 1205.

**Cause.** The write got its lock, met the barrier in a later call, and was planned again. It then waited for the fence, which waited for that
lock. A transaction counted as a holder of locks only after a statement had ended.

**Fix.** It counts from the start of its first attempt to lock, so it is rolled back after the 2 s that apply to all such transactions.
Recording the attempt's definitions too would have rolled back each transaction whose first plan was merely stale.

**Cost.** The table stalls for those 2 s. A replanned transaction without locks also gets error 1213 if a fence takes that long.

**Test.** `UnfinalizedClusterTest.AReplannedStatementDoesNotWaitForItsOwnLocks`.

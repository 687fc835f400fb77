# Idle holders of a shared lock hid a deadlock

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** With eight other transactions sharing one of its locks, a deadlock ended only with error 1205.

**Cause:** A probe went only to the eight oldest holders.

**Fix:** The waiters of a lock share 1,024 probes, and each round starts at a random holder. Of two holders
that both upgrade, the victim is now one whose statement can run again, as in other deadlocks.

**Test:** `StatementTest.DeadlockIsFoundAmongManyIdleHoldersOfASharedLock` and
`StatementThatCanRestartLosesAnUpgradeDeadlockAlthoughItIsOlder`.

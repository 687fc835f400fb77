# Three kinds of deadlock do not occur in MySQL (open)

**Found by** the authors of the designs below. The second kind had only been inferred until its test reproduced it.

**Symptom.** One transaction gets error 1213.

| Cause | Test that is expected to fail |
|---|---|
| An insert starts between the two calls of a locking search through a [lookup index](../../design/lookup-indexes.md) | `LookupIndexTest.AnInsertBetweenTheCallsOfALockingSearchDoesNotDeadlock` |
| Two transactions [share a counter](../../design/jobs-on-leaves.md), and a new index on it makes both need the exclusive lock | `LockContentionTest.IncrementsOfOneRowDoNotDeadlockWhileTheirColumnGetsAnIndex` |
| A statement that [locks in several partitions at once](../../design/lock-order.md) has lost 32 deadlocks, or cannot run again | `LockContentionTest.WideUpdateDoesNotDeadlockWithManySingleRowUpdatesInKeyOrder` |

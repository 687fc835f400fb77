# A bulk update ended the young snapshots of all tables

**Found by** an independent model-run test of the [limit on the snapshot history](snapshot-history-memory.md), which caused it.

**Symptom.** Without a fault, one client updated 6,000 rows of 4 KB on leaves with 512 MiB and 2 threads. Of 487 read-only
REPEATABLE READ transactions, 14 got error 1213, "the transaction's snapshot is not available". Release 0.4.0 gave no such error.

**Cause.** A large commit on several partitions is often applied out of timestamp order, so the history must keep it. Two of them
exceeded the history's limit. That dropped the segments of snapshots that were too young to have registered, although the leaf had memory.

**Fix.** A history above its limit keeps the last 1.25 s, in which every snapshot registers. It drops younger segments only while
the leaf's memory budget is exceeded.

**Cost.** For that time the history can take more than a quarter of the budget, so large transactions spill sooner.

**Test.** `ExceededHistoryTest.UnregisteredSnapshotSurvivesWhileTheBudgetHasMemory`.

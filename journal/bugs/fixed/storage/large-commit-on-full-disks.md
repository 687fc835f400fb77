# On nearly full disks, a large commit never ended

**Found by** an independent model-run test of the storage engine.

**Symptom.** Both disks of a pair lacked room for a compaction, and a transaction of 28 MB committed. Neither the commit nor a
`DROP TABLE` of another table ended, also after `KILL` and a restart of all nodes.

**Cause.** `StagedCommitter::AppendPart` waited for level 0 to shrink, which it cannot while compactions fail. Every schema barrier
waits for a staged branch.

**Fix.** While compactions fail, level 0 does not count for `IsWriteBacklogged()` in either engine, so a decided commit ends. A new
large commit whose values would then take the log's reserve gets error 1114 before its decision. Deletions still commit.

**Cost.** While compactions fail, large commits bring the stall of all writes at 36 runs closer, as small ones do.

**Tests.** `RowStoreTest.LargeWritesDoNotWaitForCompactionsThatFail` and `LargeTransactionTest.OnlyDeletesWhileCompactionsLackSpace`.

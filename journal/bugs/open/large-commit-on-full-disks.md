# On nearly full disks, a large commit never ends (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** Both disks of a pair lacked room for a compaction, and a transaction of 28 MB committed. Neither the commit nor a
`DROP TABLE` of another table ended, also after `KILL` and a restart of all nodes.

**Cause,** from reading the code. `StagedCommitter::AppendPart` waits without a limit while `IsWriteBacklogged()`, also after
the commit's decision. `UsesOlderVersion` makes the barrier of every table wait for any staged branch. `StageBatch` checks no
disk space.

**Test.** No test shows this bug yet.

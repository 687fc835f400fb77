# A refill erased the older copy before it had a new one

**Found by** the independent model-run test of replication and storage.

**Symptom.** If the primary was lost as a refill began, `FORCE` left 0 of 20,000 rows that had had two copies. One
damaged block of the primary had the same effect on a partition, and the snapshot then restarted ten times a second.

**Cause.** The receiver discarded its log and its rows at the first chunk.

**Fix.** The loader writes its files beside the old copy, and commits them with a manifest. Only then are the old log
and rows dropped and the files ingested; a start that finds the manifest completes that, and skips the old copy's
records by their epochs. A failed snapshot is retried with a growing delay, and the log is preferred after one.
Without room for both copies, the old one stays. The cost is disk space for up to six partitions per shard. Range
deletions inside the ingested files would have needed no manifest, but compactions would then read all old blocks,
damaged ones too.

**Test.** `CatchUpTest.InterruptedSnapshotKeepsTheOldCopy`, and `UnfinishedLoaderKeepsTheOldCopy` and
`RestartPublishesAFinishedCopyOnce` of `RowStoreTest`.

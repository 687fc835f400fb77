# A burst of writes ended the binary log

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** Without any fault, `SHOW BINARY LOG STATUS` got error 1236 until `log_bin` was turned off and on. In the simulator, a
burst of 24 MB with a retention of 4 MiB did that in five of eight runs. So did a restart of the aggregator that indexes the files.

**Cause.** The leaves released segments by age and size alone, also if the indexer had not stored a later start of a file.

**Fix.** Each indexer reports where it would restart to all leaf threads, and each reader reports its position with its requests.
A leaf thread holds its log since the lowest of these, and since the start of the binary log until it has a report.

**Cost.** With the log on, a leaf retains about the last minute whatever the options say. The limit of an eighth of the free disk space
[still applies](../../open/binary-log-cannot-skip-a-gap.md), and writers are not slowed. The holds need cluster version 6.

**Tests.** `BinaryLogGapTest.BurstOfWritesKeepsTheLog` and `BinaryLogGapTest.LeavesRetainTheRecordsOfAStoppedIndexer`.

# With many streams, a failover stopped the archive and restores timed out

**Found by** an independent model-run test of the client libraries.

**Symptom.** With 160 streams and 50 ms of latency, a lost pair lacked 10 s of writes after a restart. With 496 streams and
100 ms, `RESTORE ... UNTIL` failed after 20 s.

**Cause.** Each thread of a new primary read the last object of every stream before it wrote, and again to check its base
copies. The restore limited that read to 20 s, whatever its progress.

**Fix.** A hint file names each stream that has records of a partition, so both checks read only those. A missing hint can
only cause repeated records or a full read. The timeout counts from the last stream that was read. A cache for each process
was rejected, because a restarted leaf would start without it.

**Cost.** Hints need cluster version 6. Restores, standby rounds and export barriers still read all streams.

**Test.** `PairRestoreTest.NewPrimaryArchivesWithoutReadingEarlierStreams` and
`PointInTimeRestoreTest.InventoryCanTakeLongWhileItsReadsProgress` failed without the fix. So did
`PairRestoreTest.KeyChangeEndsAlthoughEachInventoryTakesLong`, because the export barrier of a key change had the same
timeout.

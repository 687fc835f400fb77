# Some log tails prevented a takeover after a crash of both leaves

**Found by** a review of the [fix for other tails](tail-prevents-takeover.md).

**Symptom.** Both leaves crash while B has a record that A lacks. A restarts, serves alone and is lost. If B's record is a range
deletion, an ingestion or a write of the stored value, B logs `its witnesses lack records` and does not take over. `FORCE` then
loses A's solo writes in that partition, although the witnesses have them.

**Cause.** B may truncate its tail only if its rows prove that the tail has had no effect. Such records allow no proof.

**Fix.** Before the rows of a record, the row store writes that record's LSN. The engines lose only a suffix of their writes, so no
later record has had an effect. A replica rebuild writes the LSN with its rows, and a partition that the store lacks has none. Saving
the whole position at each flush was rejected: it needs the metadata too, which can be large, and RocksDB flushes by itself.

**Cost and limit.** Each record that changes rows adds one entry to the memtable. In three alternating runs on a busy machine, applying a
record with one row took 1.7 to 1.8 µs of CPU instead of 1.4 to 1.8 on the LSM engine, and 2.6 to 3.2 µs instead of 1.9 on RocksDB. Release 0.4.0 would not maintain the LSN after a
rollback, so it is written only in cluster version 6. Until a partition's first checkpoint after `FINALIZE UPGRADE`, the earlier rule applies.

**Tests.** `PairCrashTest.CopyTakesOverAlthoughItsRowsEqualTheResultOfItsTail` failed without the fix.
`RowStoreTest.SavesTheLastRecordThatItsRowsReflect` checks both engines.

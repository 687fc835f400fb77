# A damaged block of a dropped partition ends a RocksDB leaf (open)

**Found by** the author of the [LSM engine](../../design/storage-engine.md), which does not have the bug.

**Symptom.** A compaction fails with a checksum mismatch in rows that no longer exist. The store then refuses writes, and the leaf exits.

**Cause.** RocksDB reads every block of a compaction's files, even if a range deletion covers it.

**Test.** `RocksDbRowStoreTest.CompactionIgnoresADamagedBlockOfADroppedPartition` is expected to fail.

# New and refilled leaves lost their rows in a compaction

**Found by** the independent model-run tests of operator commands and of client histories.

**Symptom.** After two leaves were added, 4,929 of 10,000 rows remained, and `CHECK REPLICAS` said `equal`. No fault
was needed.

**Cause.** A new store had no write, so its ingested copies and its first snapshots both got sequence number 0.
RocksDB 7.8.3's `CompactionIterator` starts each key with 0 as the snapshot of the previous version, and drops a
version whose earliest snapshot equals that. Under a snapshot at 0, the only version of each ingested key looked
overwritten.

**Fix.** A store at sequence number 0, new or existing, gets one deletion of an unused key when it opens, before any
snapshot. The write need not be durable, because snapshots end with the process. Files may still get number 0, which
is harmless under any later snapshot.

**Test.** `RocksDbRowStoreTest.CompactionKeepsLoadedRowsUnderASnapshotFromBeforeTheFirstWrite`.

# A damaged checkpoint keeps a RocksDB leaf with a half-full disk from starting (open)

**Found by** an independent model-run test of the storage engine, which showed it on the LSM engine. That engine is
[fixed](../fixed/storage/lsm-salvage-lacks-space.md).

**Symptom.** If a start finds a damaged checkpoint, and the disk lacks room for a copy of the thread's intact partitions, the leaf
exits with `No space left on device`.

**Cause.** `RocksDbStoreFactory` does not implement `SalvageStoreInPlace`, so it can only copy those partitions to a second store.

**Test.** `RocksDbRowStoreTest.DamagedCheckpointIsSalvagedWithoutRoomForACopy` is expected to fail.

# A damaged footer kept a leaf with a half-full disk from starting

**Found by** an independent model-run test of the storage engine.

**Symptom.** Four bytes of one table file were damaged, with 190 MiB of rows on a disk of 350 MiB. Every start ended with
`No space left on device`, so the pair kept a single copy.

**Cause.** `StoreFactory::OpenStore` could only copy all intact partitions of a thread to a second store.

**Fix.** If that copy lacks space, the LSM engine removes the damaged partitions from its manifest. Before that, `rows.damaged` gets
hard links to the old manifest and to every table with their rows. A crash in between repeats the salvage. The RocksDB engine
[still needs room for the copy](../../open/salvage-lacks-space.md).

**Cost.** That directory is not a complete store, and the file system must have hard links.

**Test.** `LsmRowStoreTest.DamagedTableCostsOnlyItsPartitionWithoutRoomForACopy`.

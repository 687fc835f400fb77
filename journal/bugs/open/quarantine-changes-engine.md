# A damaged file changes the storage engine of a leaf with one thread (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** A RocksDB leaf with one thread set its damaged directory aside, and was rebuilt with the LSM engine.

**Cause,** from reading the code. `LinuxPlatform::ChooseStorageEngine` looks only at `shard-N/rows`, and the only shard is then
`shard-0.damaged`.

**Test.** No test shows this bug yet.

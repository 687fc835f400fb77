# A damaged file changed the storage engine of a leaf with one thread

**Found by** an independent model-run test of the storage engine.

**Symptom.** A RocksDB leaf with one thread set its damaged directory aside, and was rebuilt with the LSM engine.

**Cause.** `LinuxPlatform::ChooseStorageEngine` looks only at `shard-N/rows`, and the only shard is then
`shard-0.damaged`.

**Fix.** If no shard has a row store, the newest quarantined directory decides.

**Test.** `test_quarantine_of_the_only_shard_keeps_the_storage_engine` failed without the fix.

# One damaged block cost all only copies of a shard

**Found by** the independent model-run test of recovery.

**Symptom.** A solo leaf restarted with 8 damaged bytes in a checkpoint, and `FORCE` left all four partitions empty. A
second quarantine deleted the files of the first.

**Cause.** Any damage at the start renamed the whole shard, after deleting an earlier directory of that name.

**Fix.** The start copies every readable partition to a new store, and keeps the log and the old files. Quarantined
directories get numbered names and are never deleted. A store that RocksDB cannot open at all, for a damaged manifest
or index block, is still set aside whole.

**Test.** `DamagedCheckpointCostsOnlyItsPartitionAndNoFile` and `MissingCurrentFileCostsNoTableFile` of
`RowStoreTest`, and `test_quarantine_keeps_the_files_of_an_earlier_one`.

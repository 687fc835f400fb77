# CHECK REPLICAS said equal over a damaged block

**Found by** the independent model-run test of replication and storage.

**Symptom.** The damage stayed unnoticed until the other copy was lost.

**Cause.** The checksum read rows through the row cache, RocksDB's block cache and the kernel's page cache.

**Fix.** It reads a snapshot that bypasses all three, with `O_DIRECT`. So each check now costs a read of all data from
the disk.

**Test.** `RowStoreTest.UncachedSnapshotFindsDamageBehindTheCaches` and
`test_check_replicas_finds_damage_of_cached_rows`.

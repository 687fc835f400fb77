# A leaf whose compaction met a damaged block stayed degraded

**Found by** the independent model-run test of replication and storage.

**Symptom.** The pair had one copy for good.

**Cause.** Only a failed write made the leaf set its shard aside and exit, and a degraded leaf gets no writes.

**Fix.** Each tick checks the compaction's error, and does the same if all partitions have another in-sync copy.

**Test.** `DamagedStoreTest.IdleLeafIsRebuiltOnlyIfItsPartnerIsInSync`.

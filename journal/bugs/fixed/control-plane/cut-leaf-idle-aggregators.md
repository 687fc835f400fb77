# A leaf that no aggregator reached was not replaced

**Found by** the independent model-run test of replication and storage.

**Symptom.** With clients on one of seven aggregators, the leaf's partitions gave error 1213 for the whole test.

**Cause.** The failover needs reports of most aggregators, and idle ones do not probe.

**Fix.** Once one aggregator misses a running leaf, the master asks all to probe it.

**Test.** `FailureDetectionTest.GivesUpLeafThatIsCutFromIdleAggregators`.

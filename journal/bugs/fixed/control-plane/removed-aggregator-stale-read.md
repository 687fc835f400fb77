# A removed aggregator read from a demoted primary

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** An aggregator that was removed while it was cut off returned a value after a later one had been
acknowledged.

**Cause.** A promoted replica skips the old primary's lease once all aggregators have the new map, and removed ones did
not count.

**Fix.** It waits for the lease if any aggregator was ever removed or replaced. In such a cluster, the failover of a
killed leaf takes up to 0.55 s longer. The master also refuses a removed aggregator's catalog changes.

**Test.** `RestartTest.RemovedAggregatorReadsNothingFromADemotedPrimary`.

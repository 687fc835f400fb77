# A removed aggregator read its temporary tables as empty

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** An aggregator was paused, and removed with `REMOVE AGGREGATOR`. When it resumed, the statements that had waited
returned `COUNT(*) = 0` for a temporary table. Later ones got error 1213.

**Cause.** `TemporaryStorage::ReclaimBlocks` deleted the rows without a barrier, and the leaves still serve the reads of a removed
node.

**Fix.** The master first raises a barrier for the whole block of ids, which the leaves apply to each of its tables. A table's
version begins with the catalog version in which its block was acquired, so a later owner of the block passes the barrier. An
aggregator of release 0.4.0 would not, so the barrier needs cluster version 6.

**Cost.** Each partition keeps one barrier for each block that was ever reclaimed, of which there are at most 28,672.

**Test.** `TemporaryTableTest.RemovedAggregatorDoesNotFindItEmpty`.

# A removed aggregator reads its temporary tables as empty (open)

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** An aggregator was paused, and removed with `REMOVE AGGREGATOR`. When it resumed, the statements that had waited
returned `COUNT(*) = 0` for a temporary table. Later ones got error 1213.

**Cause,** from reading the code. `TemporaryStorage::ReclaimBlocks` deletes the rows without a barrier for their tables, and the
leaves still serve the reads of the removed node.

**Test.** No test shows this bug yet.

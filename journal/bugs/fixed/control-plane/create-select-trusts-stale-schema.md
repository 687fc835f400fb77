# CREATE TABLE IF NOT EXISTS ... SELECT trusted an outdated schema

**Found by** a model-run review of the statements of cut-off aggregators.

**Symptom.** It returned OK without creating a table that had been dropped.

**Cause.** Without an answer from the master, it used the aggregator's own catalog.

**Fix.** A leaf compares the table's version with its fences.

**Test.** `ConcurrentSchemaChangeTest.AStaleAggregatorReportsNoDroppedTableAsExisting`.

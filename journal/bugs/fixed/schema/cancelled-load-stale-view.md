# A cancelled load left an aggregator with a stale materialized view

**Found by** an independent model-run test of schema jobs.

**Symptom.** After a large `LOAD DATA ... REPLACE` was cancelled, `COUNT(*)` through a lagging aggregator missed acknowledged rows.

**Cause.** The rollback gave the views new ids in one step. Writers maintained only the new ids while the former ones were still read.

**Fix.** The rollback first publishes a version that maintains the former views and does not read them.

**Cost.** One more catalog version in such a rollback.

**Test.** `CutoverTest.ACancelledLoadLeavesNoAggregatorWithAStaleView`.

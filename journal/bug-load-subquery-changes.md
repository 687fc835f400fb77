# A subquery of LOAD DATA had another value in each batch

**Found by** the independent model-run test of the operator's tools.

**Symptom.** `SET rate = (SELECT ...)` stored 15 rates while another client updated the row.

**Cause.** Each batch ran the subquery again, without locks.

**Fix.** Subqueries lock their rows until the last batch. One that would read the load's own earlier batches gets error
1235.

**Test.** `LoadDataTest.ASubqueryHasOneValueForAllBatches` and `ASubqueryReadsNoEarlierBatch`.

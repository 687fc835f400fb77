# A subquery of LOAD DATA had another value in each batch

**Found by** the independent model-run test of the operator's tools.

**Symptom.** `SET rate = (SELECT ...)` stored 15 rates while another client updated the row.

**Cause.** Each batch ran the subquery again, without locks.

**Fix.** Subqueries lock their rows until the last batch. If one reads the loaded table, also through a view, a load
in one transaction is a single batch. A first fix refused such loads with error 1235, although they had worked.

**Test.** `LoadDataTest.ASubqueryHasOneValueForAllBatches` and `ASubqueryReadsNoEarlierBatch`.

# One REGEXP_REPLACE caused a failover

**Found by** the independent model-run test of limits.

**Symptom.** A replacement with 15,000 references stalled a leaf's event loop.

**Cause.** The cost model rated the call as short, and the size was checked after the expansion.

**Fix.** The estimate includes the product of the sizes, so the call leaves the loop. Each expansion is bounded before
it runs.

**Test.** `test_large_results_are_refused_within_the_memory_limit` and `CallCostTest`.

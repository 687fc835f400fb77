# Concurrent loads exceeded the memory limit

**Found by** the independent model-run test of large volumes.

**Symptom.** Six loads of 70 MB took an aggregator to 478 of 256 MiB.

**Cause.** The part of a file that is read ahead, and the batches in flight, were not counted.

**Fix.** Both are counted. As the first half of the budget fills, a load reads less ahead and its batches shrink.
Making loads queue for a fixed share was rejected: one that waits for its table would block those of other tables.

**Test.** `test_concurrent_loads_keep_to_the_limit`.

# Concurrent loads exceed the memory limit

**Found by** the independent model-run test of large volumes.

**Symptom.** Six loads of 70 MB take an aggregator to 478 of 256 MiB.

**Cause.** The part of a file that is read ahead, and the batches in flight, are not counted.

**Fix.** None yet; the bug is open, and no fix has been tried.

**Test.** `test_concurrent_loads_keep_to_the_limit` is expected to fail.

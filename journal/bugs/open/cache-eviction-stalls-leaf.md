# The eviction of a large row cache blocks a leaf (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** A leaf thread had 5 GiB of cached rows. `ADD INDEX` on another table of 20,000 rows stalled it for 0.94 s, and
caused a failover. `TRUNCATE` of 2.4 GiB of cached rows stalled it for 0.67 s.

**Cause,** from reading the code. Each ingestion calls `RowCache::InvalidatePartition`, and `PageTree::Evict` and `DeleteRange`
free all pages in one iteration of the event loop.

**Test.** No test shows this bug yet.

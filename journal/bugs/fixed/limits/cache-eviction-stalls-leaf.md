# The eviction of a large row cache blocked a leaf

**Found by** an independent model-run test of the storage engine.

**Symptom.** A leaf thread had 5 GiB of cached rows. `ADD INDEX` on another table of 20,000 rows stalled it for 0.94 s, and
caused a failover. `TRUNCATE` of 2.4 GiB of cached rows stalled it for 0.67 s.

**Cause.** `PageTree::Evict` and `DeleteRange` freed all pages in one iteration of the event loop.

**Fix.** `RowCache` lets them change 4,096 pages, and evicts the rest in later iterations. Until then, the tree answers no read.
Detaching whole subtrees was rejected, because a reader without locks can reach any page that still has its keys.

**Cost.** During such an eviction, all reads of that leaf thread go to the storage engine. Each read of the cache checks one more flag.

**Test.** `LargeRowCacheTest.RemovalTakesSeveralIterationsAndShowsNoObsoleteRow`.

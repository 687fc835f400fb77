# Lookups in an old snapshot blocked the event loop

**Found by** an independent model-run test of the storage on a leaf.

**Symptom.** After 120,000 writes to another table, a join of 60,000 uncached rows in an older snapshot delayed other clients
by 0.5 to 0.95 s, got error 1213, and sometimes caused a failover.

**Cause.** Each row that a snapshot reads from the engine is offered to the row cache. `InstallSnapshotFill` searched all
recent writes of the partition for each one, and thousands ran in one iteration of the loop. Each could also read 64 changed
keys from the engine.

**Fix.** The recent writes are ordered by key. One iteration visits a limited number of them and repeats a limited number of
writes; further fills that overlap writes are dropped, which only leaves their rows uncached. The longest delay in the same
load is now 0.02 s.

**Cost.** While snapshots exist, each write inserts into a B-tree instead of appending to a vector.

**Test.** `RowCacheTest`.

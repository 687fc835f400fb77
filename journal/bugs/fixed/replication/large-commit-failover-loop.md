# A restart after a large commit started a loop of failovers

**Found by** the independent model-run test of large commits, loads and many tables.

**Symptom.** After an `UPDATE` of 6 million rows, the two leaves were declared stalled in turn, seven times or more.

**Cause.** A new primary read back and locked the staged writes of all its partitions in one step of its loop.

**Fix.** A shard pauses for 10 ms after each 50 ms of starting primaries. A planned move waits up to 20 s for the
partition's staged commits, so that its target need not read them back.

**Test.** `PlannedMoveWaitsForALargeCommitUpToItsTimeout` of `FailoverTest`, and `ShardContextTest`.

# Schema jobs hung while the master ran release 0.4.0

**Found by** an independent model-run test of the upgrade, before the release of the change that caused it.

**Symptom.** With upgraded leaves and a master of release 0.4.0, `ADD UNIQUE KEY`, a new shard key, a change of a reference table and the
expiration of rows with a global index never ended, and reported no error.

**Cause.** A leaf refused to commit a batch in both its own pair and another, so that a lost pair leaves no rows of other pairs locked.
Only a master of release 0.4.1 then runs that batch itself.

**Fix.** Leaves refuse such batches only from cluster version 6 on.

**Cost.** Until `FINALIZE UPGRADE`, the job of a lost pair can lock rows of other pairs, as in release 0.4.0.

**Test.** `LostPairJobTest.LeavesCommitBatchesOfSeveralPairsBeforeFinalization`.

# CREATE MATERIALIZED VIEW waited without a deadline on a low disk reserve

**Found by** an independent model-run test of the [fix for deletions on a low reserve](low-reserve-refuses-cleanup.md). No release had it.

**Symptom.** Once both leaves of a pair had used half of their reserve, the statement never returned. Its job had locked the table, so
`DROP TABLE` could not free the space.

**Cause.** The leaf refuses each batch of the build with error 1213, which a job repeats without a limit. Other jobs that write rows check
the disk before each batch.

**Fix.** That refusal rolls the job back with error 1030, like the other jobs.

**Cost.** The job also fails if a partner with free space is about to take over.

**Test.** `FullDiskTest.PairWithoutHalfOfItsReserveRollsBackTheBuildOfAMaterializedView`.

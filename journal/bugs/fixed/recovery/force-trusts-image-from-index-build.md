# FORCE did not report the rows that a disk image from the middle of a key change lacked

**Found by** reading the repair, and confirmed in the simulator.

**Symptom.** A leaf returned with a disk image from the index build of an `ALTER TABLE` of the primary key. After `FORCE`, rows
were missing, and the warning about moved rows was absent.

**Cause.** The repair takes a copy as complete if its fence is above the version of the index build, which it computes as two above
that of the recorded definition. That definition had the version from before the job. The step that ends row sharing, and the one
that starts a numbering, each add a version before the build.

**Fix.** The recorded definition has the version from just before its own step. Stored jobs keep their meaning.

**Test.** `ForcedRecoveryTest.ImageFromTheIndexBuildOfAKeyChangeIsReported`.

# A schema job filled the disks of a pair

**Found by** the independent model-run test of the fixes of recovery and upgrades.

**Symptom.** During `MODIFY` of a primary key with 120 MB of rows and 90 MiB free, both leaves exited.

**Cause.** Nothing kept the job from the space that is reserved for the log.

**Fix.** A batch that rewrites rows or builds an index fails with error 1030 if the leaf that it reads from has only that
reserve, and the job is rolled back. A leaf that merely receives the job's writes is not checked.

**Test.** `FullDiskTest.SchemaChangeFailsBeforeItTakesTheReserve`.

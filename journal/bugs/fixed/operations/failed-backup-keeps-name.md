# A backup that failed at its manifest kept its name

**Found by** the independent model-run test of large commits, loads and many tables.

**Symptom.** After a full disk, the repeated `BACKUP` got error 1086.

**Cause.** `manifest.tmp` stayed in the directory.

**Fix.** `WriteCheckedFile` removes its temporary file after a failure.

**Test.** `LinuxRuntimeTest.FailedWriteOfACheckedFileLeavesNoTemporaryFile`.

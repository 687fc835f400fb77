# Saving a diverged copy can fill the disk (open)

**Found by** an independent model-run test of the core under faults.

**Symptom.** After a crash of both leaves, the later one wrote 337 MB to `diverged/` for 10 MiB of table files. It filled its
disk and exited, and later starts failed too.

**Cause,** from reading the code. `ArchiveCopy` writes each affected partition uncompressed, checks no free space, and leaves
its temporary files.

**Test.** No test shows this bug yet.

# A leaf filled its disk with a saved copy, and never started again

**Found by** an independent model-run test of the core, with a crash of both leaves of a pair.

**Symptom.** For one unacknowledged record, the leaf that returned later wrote each affected partition uncompressed to `diverged/`:
337 MB for 10 MiB of table files. It filled its disk and exited. The unfinished files stayed, so later starts failed too.

**Cause.** `ArchiveCopy` checked no free space, its callers ended the node on its error, and nothing removed its files.

**Fix.** A file that would exceed its copy's share of the free space is written again with Zstandard, and no file takes more than
the space that it leaves. After any error the file is removed, the copy stays, and the attempt is repeated. Skipping the file
was rejected, because after a `FORCE` it has the only record of acknowledged writes. A start removes unfinished files before its
first write, so that a leaf which an earlier release has left in this state starts.

**Cost.** A partition keeps one copy while even the compressed file does not fit. No release reads these files, so the compressed
form needs no cluster version.

**Test.** `FullWitnessRestartTest.DivergedCopyStaysUntilItsDiskHasRoomToSaveIt`, `ArchiveFileTest` and
`test_start_removes_only_unfinished_saved_copies`.

# The log for an absent partner filled the survivor's disk

**Found by** the independent model-run test of the fixes to recovery.

**Symptom.** One leaf died during a rewrite of 27 MiB of table files. Its partner, with 400 MiB free, exited with
`No space left on device`, so the pair refused service.

**Cause.** A primary kept up to 2 GiB of log per shard for a copy that is away, whatever its free space.

**Fix.** Each checkpoint limits that log to half of the free space. The partner then catches up from a snapshot.

**Test.** `CatchUpTest.NearlyFullDiskRetainsNoLogForAnAbsentCopy`.

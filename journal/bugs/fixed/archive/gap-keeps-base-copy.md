# A gap without a failed request renewed no base copy

**Found by** an independent model-run test of the log archive.

**Symptom.** After a pause of the store under heavy writes, a lost pair lost all later rows, and a standby stayed stopped for
five minutes.

**Cause.** Only a failed write or a timer started the check of the base copies. With a small `--log-retention-size`, a
checkpoint also released records that a healthy archiver had not read yet.

**Fix.** The writer logs each jump of an LSN, and has the copies checked once it has stored the record after it. A leaf that
archives keeps the segments of the last 3 s if its disk has room.

**Cost.** Up to 3 s of log beyond `--log-retention-size`.

**Test.** `PairRestoreTest.GapWithoutAFailedRequestRenewsTheBaseCopies` and
`PointInTimeRestoreTest.HealthyArchiveNeedsNoRetainedLog` failed without the fix.

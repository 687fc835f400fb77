# Expiry deleted backups below the archive's prefix

**Found by** an independent model-run test of the client libraries.

**Symptom.** Backups at `ARCHIVE/points/202701` and `ARCHIVE/log-events/202701` were gone within 30 s.

**Cause.** Every name that started with `log-` counted as a stream, and old directories were emptied whatever they held.

**Fix.** Only names of the exact form of a stream, an object or a pin are deleted.

**Cost.** None.

**Test.** `PointInTimeRestoreTest.BackupsBelowTheArchiveDoNotExpire` failed without the fix.

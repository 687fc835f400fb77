# A remount of the archive's directory lost objects

**Found by** an independent model-run test of the log archive.

**Symptom.** The leaves wrote below the mount point for 4 s. `SHOW LOG ARCHIVE` listed no gap, but restores failed and a
standby never advanced again.

**Cause.** A writer checked the file `archive` only when it resumed a partition, and created missing directories.

**Fix.** An object, a recovery point, a base copy, a replay and the expiry count only if that file is seen afterwards.
Otherwise they are repeated.

**Cost.** One small read for each object in S3, and two on a file system.

**Test.** `PointInTimeRestoreTest.NothingIsArchivedBelowTheMountPointOfAbsentStorage` failed without the fix.

# Two clusters could both activate one archive location

**Found by** an independent model-run test of backups, the log archive and standbys.

**Symptom.** Both statements succeeded while S3 delayed one of them. A lost pair was then restored with the other cluster's
rows.

**Cause.** The activation listed the location, and then overwrote the file that names its owner.

**Fix.** As a backup does, it first stores a reservation, and continues only if that is the location's only file.

**Test.** `PointInTimeRestoreTest.TwoClustersCannotBothActivateOneArchive`.

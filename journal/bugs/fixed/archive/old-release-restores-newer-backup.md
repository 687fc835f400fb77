# Release 0.4.0 restored the backups of a finalized cluster

**Found by** an independent model-run test of backups, the log archive and standbys.

**Symptom.** That release dropped the new fields of the definitions, so a view with `CURRENT_USER()` returned other rows.

**Cause.** The manifest's format version had not changed.

**Fix.** It is 4 from cluster version 6 on, which that release refuses.

**Test.** `PointInTimeRestoreTest.OldReleaseCanReadOnlyTheBackupsBeforeFinalization`.

# A backup succeeded with an unreadable manifest

**Found by** an independent model-run test of backups, the log archive and standbys.

**Symptom.** After a truncated reply to the copy of the manifest, or an error document with status 200 for its `PUT`, `BACKUP`
succeeded and `RESTORE` failed.

**Cause.** Only the replies of multipart uploads were searched for errors, and nothing read the manifest back.

**Fix.** The client searches the reply of every write, and `BACKUP` verifies the stored manifest.

**Test.** `test_backup_that_succeeds_has_a_readable_manifest`.

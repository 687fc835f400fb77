# BACKUP counted a changed row twice

**Found by** a review of the documented limits.

**Symptom.** Under load, the affected rows of `BACKUP` exceeded those of its `RESTORE`.

**Cause.** The count was the sum of the copied rows and the logged changes.

**Fix.** After the manifest is written, a task merges the files of each partition that has changes, and counts the rows. If that fails or is
cancelled, the backup is complete and reports the former sum. The task needs cluster version 6.

**Cost.** The backup of a database that is being written reads its files once.

**Test.** `BackupCountTest`.

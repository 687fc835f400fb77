# Two clusters can overwrite each other's backup (open)

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** Two clusters with equal catalog versions backed up to one location at the same time. Both statements succeeded, and
the first cluster's backup had the second cluster's rows.

**Cause,** from reading the code. `BackupFiles::ReserveDirectory` creates its marker without an exclusive write, and the
marker's name, the job id, is not unique between clusters.

**Test.** No test shows this bug yet.

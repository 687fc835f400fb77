# Two clusters overwrote each other's backup

**Found by** an independent model-run test of the client libraries.

**Symptom.** Two clusters with equal catalog versions backed up to one location. Both succeeded, and one backup was lost.

**Cause.** The reservation and the files were named by the job's id, which is unique only within a cluster.

**Fix.** They are named by a random number, so the second backup sees the first one's reservation.

**Cost.** The names no longer show the id of `SHOW SCHEMA JOBS`.

**Test.** `PointInTimeRestoreTest.BackupRespectsTheReservationOfAnotherClusterWithTheSameJobId` failed without the fix.

# RESTORE ... UNTIL omitted a schema change from an outage of the store

**Found by** an independent model-run test of the log archive.

**Symptom.** A table that was created during an outage was missing without a warning, if another schema change followed over
5 s after the restored moment.

**Cause.** An object names the last effective change at the time of its upload, so a backlog named only the later one. The
restore took an unknown outcome for a failure.

**Fix.** If only later sequence numbers are known, the restore searches the later log for the next attempt, which names its
effective predecessor. That needs no new format, so it also works for existing archives.

**Cost.** Such a restore reads the log up to the next change. It fails if the archive ends before that, because no exact
answer exists.

**Test.** `PointInTimeRestoreTest.SchemaChangeDuringAnOutageOfTheBucketIsRestored` failed without the fix.

# CHECK REPLICAS reports equal copies as different during an index build (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** During `ADD INDEX` on 20,000 rows with concurrent writes, 1 to 5% of the results were `different`. Both leaves
saved the partition to `diverged/`, and a later check said `equal`.

**Cause,** from reading the code. While an ingestion is pending, the store has a part of its record, but the position does not.
`HasIngestionMarker` knows only a marker that an index build never writes.

**Test.** No test shows this bug yet.

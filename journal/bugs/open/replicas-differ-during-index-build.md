# CHECK REPLICAS reports equal copies as different during an index build (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** During `ADD INDEX` on 20,000 rows with concurrent writes, 1 to 5% of the results were `different`. Both leaves
saved the partition to `diverged/`, and a later check said `equal`.

**Cause,** from reading the code. While an ingestion is pending, the store has a part of its record, but the position does not.
`HasIngestionMarker` knows only a marker that an index build never writes.

**Test.** `test_copies_are_equal_during_an_index_build` in `tests/cluster/schema/test_schema_changes.py` is expected to fail.

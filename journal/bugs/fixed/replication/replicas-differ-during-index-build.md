# CHECK REPLICAS reported equal copies as different during an index build

**Found by** an independent model-run test of the storage engine.

**Symptom.** During `ADD INDEX` on 20,000 rows with concurrent writes, 1 to 5% of the results were `different`. Both leaves
saved the partition to `diverged/`, and a later check said `equal`.

**Cause.** While a record waits for its ingestion, the store has a part of it, but the position does not. The check recognized
that only by a marker, which an index build never writes.

**Fix.** A copy refuses the checksum while the store has a pending ingestion, and the statement tries again. The store also no
longer applies the mutations that follow the ingestion in its record before that has ended.

**Cost.** The check waits for the ingestion.

**Test.** `test_copies_are_equal_during_an_index_build` in `tests/cluster/schema/test_schema_changes.py`.

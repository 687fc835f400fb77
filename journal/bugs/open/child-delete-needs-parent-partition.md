# Deleting a child row needs its parent's partition (open)

**Found by** an independent model-run check of client histories against the promises.

**Symptom.** While the parent's pair is lost, a `DELETE` of a child row on a healthy pair gets error 1213, and so does an
`UPDATE` of its foreign key. Release 0.3.0 allowed both.

**Cause,** from reading the code. The index of a foreign key has a lookup index by default. Its entry is in the parent's
partition, and is deleted in the same transaction.

**Test.** `test_child_is_deleted_without_its_parent` in `tests/cluster/recovery/test_lost_pair.py` is expected to fail.

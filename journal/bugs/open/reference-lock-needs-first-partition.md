# FOR SHARE of a reference table needs partition 0 (open)

**Found by** an independent model-run check of client histories against the promises.

**Symptom.** While the pair of partition 0 is lost, a transaction that begins with `SELECT ... FOR SHARE` of a reference table
gets error 1213. The same read under SERIALIZABLE uses a healthy copy.

**Cause,** from reading the code. `FindTargets` calls `ChooseReferenceCopy(0)` instead of `ChooseAvailablePartition()`.

**Test.** `test_shared_lock_of_a_reference_table_uses_a_healthy_copy` in `tests/cluster/recovery/test_lost_pair.py` is expected
to fail.

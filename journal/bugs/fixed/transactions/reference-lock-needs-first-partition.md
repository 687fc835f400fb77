# FOR SHARE of a reference table needed partition 0

**Found by** an independent model-run check of client histories against the promises.

**Symptom.** While the pair of partition 0 was lost, a transaction that began with `SELECT ... FOR SHARE` of a reference table
got error 1213.

**Cause.** `Session::ChooseReferenceCopy` took the caller's preferred partition even if that was unavailable.

**Fix.** It then takes the transaction's anchor, or any available partition. Partition 0 stays the first choice, because
`FOR UPDATE SKIP LOCKED` locks only that copy.

**Cost.** None.

**Test.** `test_shared_lock_of_a_reference_table_uses_a_healthy_copy`.

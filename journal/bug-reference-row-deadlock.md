# Two transactions deadlocked on one row of a reference table

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** One inserted two children of the row, the other updated it in between, and the first got error
1213.

**Cause:** Each check locked the copy beside its child, and the waiting writer already had the other copies.

**Fix:** A transaction uses one copy for its checks and `FOR SHARE` reads. Using partition 0 for all would
make every child depend on one pair. A locking join that runs beside sharded rows still locks their copies.

**Test:** `test_waiting_update_of_a_parent_does_not_block_further_children` in
`tests/cluster/test_locking.py`.
`test_waiting_update_of_a_reference_row_does_not_block_a_join_of_its_holder` is expected to fail.

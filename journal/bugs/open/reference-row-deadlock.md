# Two transactions deadlocked on one row of a reference table (partly open)

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** One inserted two children of the row, or locked it through two joins. The other updated it in between, and one of them
got error 1213.

**Cause:** Each check or join locked the copy beside its sharded row, and the waiting writer already had the other copies.

**Fix:** A transaction uses one copy for its checks and `FOR SHARE` reads. Using partition 0 for all would
make every child depend on one pair. A join must lock the copies beside its rows, so there the writer gives way: as the victim, its
statement gives up its own locks and runs again, and first waits for the reader's copy. Its earlier statements keep their locks.

**Cost:** A real deadlock of such a statement was reported only after nine more attempts. In a load with many such deadlocks, that
cut commits to a third or a quarter. Probes now [tell the two kinds of cycle apart](../../design/lock-order.md).

**Open:** Each attempt lets new readers in, so beside
joins that overlap all the time the writer loses all nine, and the tenth aborts the youngest transaction: 75 readers in 7 s, for 29 writes, in
an independent model-run test of the fix (`test_update_of_a_reference_row_only_waits_for_overlapping_joins`). A fix must keep new readers
out and let those with a lock on another copy pass, which a leaf cannot tell apart. Not attempted.

**Tests:** `test_waiting_update_of_a_parent_does_not_block_further_children` and
`test_waiting_update_of_a_reference_row_does_not_block_a_join_of_its_holder` in `tests/cluster/transactions/test_locking.py`; `RevocableLockTest`.

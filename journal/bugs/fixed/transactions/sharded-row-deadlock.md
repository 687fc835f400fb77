# Two transactions deadlocked on one row with a global unique key

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** With six clients on one row whose primary key lacks the shard key, 135 of 290 transactions got
error 1213.

**Cause:** A search through the global index locked the entry and then waited for the row, whose holder needed
the entry.

**Fix:** Searches, upserts and foreign key checks read the entry, lock the row, and start again if the row has
lost that entry. Only an absent entry stays locked. An upsert that finds a duplicate there takes one or two
more round trips. Rejected on paper: a shared lock on the entry still blocks the holder's `DELETE`, and
keeping the lock of a row's former partition deadlocks when it moves back.

**Test:** `test_waiter_for_a_row_never_blocks_its_holder`, `test_updates_of_a_moving_row_only_queue` in
`tests/cluster/transactions/test_locking.py`.

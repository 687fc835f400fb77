# A locked parent row did not block new children

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** A payment was inserted under an order that another transaction had locked. That transaction's
cascade then deleted it.

**Cause:** A foreign key check locked only the entry of a secondary unique index, which includes the hidden
index of a primary key without the shard key. `SKIP LOCKED` locked only one copy of a reference table.

**Fix:** The check first takes a shared lock on the row. That costs two more round trips for each batch with
such a primary key, and three with another unique key. `FOR UPDATE SKIP LOCKED` tests all copies of a
reference row, and then locks them all.

Two transactions that each insert a child and then update its parent now deadlock through any unique key.
In MySQL that happens only if the foreign key references the primary key.

**Test:** `test_locked_parent_blocks_new_children_whichever_key_finds_it`,
`test_uncommitted_child_locks_its_parent_whichever_key_finds_it` in `tests/cluster/transactions/test_locking.py`.

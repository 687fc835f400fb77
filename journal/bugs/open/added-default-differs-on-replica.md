# An added default that reads a column gives a replica other values (open)

**Found by** an independent model-run test of feature interactions.

**Symptom.** `ADD COLUMN list_price INT DEFAULT (price * 2)` ran while a client updated `price`. About two rows then had 20 in
Twinleaf and 22 in a MySQL replica, which showed no error.

**Cause,** from reading the code. `MergeNewParts` keeps the value that the rewrite has computed, but the binary log has the
statement at the later publication. `CheckReplicasGetSameValues` refuses only volatile defaults and the statement's time.

**Test.** `test_added_default_beside_updates_of_its_input` in `tests/cluster/binary_log/test_mysql_replica.py` is expected to
fail.

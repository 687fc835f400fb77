# An only copy of 0.2.0 served from an old disk

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** A leaf that had served alone under 0.2.0 started the new release with an old disk, and returned 104 of 200
rows.

**Cause.** That map has no witnesses, so the quorum of their answers was empty and counted as evidence.

**Fix.** No node recorded such a leaf's position, so it refuses service until `ATTACH LEAF ... FORCE` confirms its disk.
At first that applied to every only copy. But stopping a healthy cluster node by node also leaves one in each pair, so a
plain upgrade needed `FORCE`. The refusal now needs a partner that had failed. **The bug stays open** if the partner had
stopped with SIGTERM, its failure is not among the last 500 events, or the cluster has one leaf.

**Test.** `test_leaf_whose_partner_failed_before_witnesses_existed_serves_once_it_is_confirmed`, and the expected
failure `test_old_disk_from_before_witnesses_existed_loses_no_row`.

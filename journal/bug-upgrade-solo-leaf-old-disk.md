# An only copy of 0.2.0 served from an old disk

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** A leaf that had served alone under 0.2.0 started the new release with an old disk, and returned 104 of 200
rows.

**Cause.** That map has no witnesses, so the quorum of their answers was empty and counted as evidence.

**Fix.** No node recorded such a leaf's position, so it refuses service until `ATTACH LEAF ... FORCE` confirms its disk.
That is a manual step in the upgrade of a pair with one copy. A cluster of a single leaf, which has no pair, still
starts by itself.

**Test.** `test_leaf_that_had_the_only_copy_before_witnesses_existed_serves_once_it_is_confirmed`.

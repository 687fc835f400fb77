# Only copies of 0.2.0, whose disks cannot be verified

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** A leaf that had served alone under 0.2.0 started the new release with an old disk, and returned 104 of 200
rows.

**Cause.** That map has no witnesses, so the quorum of their answers was empty and counted as evidence.

**Fix.** No node recorded such a leaf's position, so it refuses service until `ATTACH LEAF ... FORCE` confirms its disk.
At first that applied to every only copy. But stopping a healthy cluster node by node also leaves one in each pair, so a
plain upgrade needed `FORCE`. The refusal now needs a partner that had failed. For any other leaf, all remaining evidence is used:

| Evidence | Result |
|---|---|
| The log lacks the epoch in which the map saw it start, or more than the last epoch | The disk is old, for all such copies of the shard |
| The log lacks only the last epoch, which may be that of the drop | It waits for the partner's log |
| The saved map lacks a version that the leaf outlived by 10 s under one master | The disk is old. The refusal outlasts a restart, which finds a newer map |
| An event shows the leaf as up an hour after its partner stopped | That is no shutdown, so the disk needs confirmation |
| The events are gone, but the map shows the partner as down and not stopping | The partner had failed |

Twenty-two upgrades with random orders and delays of the stops and starts needed no `FORCE`.

**One case cannot be decided:** the partner stopped with SIGTERM and no event is an hour later, or there is none. And the disk was copied after that and
after the last change of the map that the leaf outlived. Compare a run with writes after the copy to one without. The
writes reach only that leaf and the aggregators' memory, so all other disks are the same. And 0.2.0 stores nothing when it
stops: in the second run, the copy equalled the stopped leaf's directory byte for byte. So the new release sees the same
files in both runs, and the second is the plain upgrade. The partner's own map adds nothing to the voters'. File times
do not help either: a block snapshot keeps them, and moving a current directory changes them. Stopping the aggregators
first avoids the case, because no write can then follow the first leaf's stop.

**So no fix is possible,** and the missing writes are on no disk. The options for that case were:

| Option | Result |
|---|---|
| Refuse service until `FORCE` | Every upgrade that stopped the leaves first would need `FORCE` and its repair for each pair. That was the first fix, and was withdrawn |
| Serve silently | Release 0.3.0 did. An operator who restored an image gets no hint |
| Serve, and report it | Chosen |

When such a copy returns to service, the master adds the event `disk_not_verified` and logs it. The event names the leaf and the
partitions, and says which writes can be missing. It also appears if the disk is current, because no node can tell. An upgrade
that stops the aggregators first has no only copies, and so no event. Copies of 0.3.0 have witnesses, and never get the event.

**Test.** `UpgradeVerificationTest`, `test_unwitnessed_disk_from_before_a_failover_serves_only_with_force` and
`test_leaf_whose_partner_failed_before_witnesses_existed_serves_once_it_is_confirmed`. The last case is
`test_only_copy_from_before_witnesses_existed_is_reported_as_not_verified`.

**Independent check.** A model-run review that had not written this argument found that it holds. The missing rows are on no disk, so
only a refusal could avoid the wrong answers. Any rule that refuses here also refuses the plain upgrade, whose files are the same.
`test_only_copy_from_before_witnesses_existed_loses_no_row` shows the [loss](../bugs/open/only-copy-of-old-release-is-unverified.md).

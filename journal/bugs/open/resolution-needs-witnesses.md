# Without a master, a healthy pair cannot resolve a commit while two of its witnesses are down (open)

**Found by** an independent check of client histories against promise 6.

**Symptom.** An aggregator fails in the middle of a commit, there is no master, and two of the three witnesses of a partition in that
commit are down. The commit's rows stay locked, although both leaves of every pair run. Statements that need those rows wait, and then
get error 1213. No write was lost, and no answer was wrong.

**Reproduction.** Start three aggregators and two leaves, so that the aggregators are the witnesses, and turn `auto_master_election` off.
Let 32 clients of the master update ten rows each, and kill the master and a second aggregator. An `UPDATE` of all rows through the third
aggregator got error 1213 in three of three runs. It succeeded in three of three runs that killed only the master, and in one run with
automatic elections.

The checker first saw such a stall in a cluster with two zones that lost three of its five voters. The stall occurred twice, each time just
after a zone had failed and returned, and in none of ten losses of the voters without that. The likely reason is that the primaries had
moved their witnesses to the nodes of the surviving zone, which include voters. The witness lists were not recorded.

**Cause,** from reading the code. `OutcomeResponder::SendReply` answers another leaf only once a quorum of the witnesses has stored the
partition's position, [even if the partition has a replica](../../design/restart-evidence.md). Only a master can replace the failed witnesses.

**Why it is open.** No aggregator learns the position of such an answer. Without the wait, a leaf that returns alone with a stale disk image
could contradict its answer.

**Test.** `test_commits_are_resolved_without_master_and_two_witnesses` is expected to fail.

# A leaf without its partner depends on other nodes (open)

**Found by** a model-run review of the promises against the manual.

**Symptom.** A solo leaf commits nothing without two witnesses or a master. If both leaves fail and one returns, it does
not serve once any aggregator has restarted.

**Cause.** A leaf cannot tell from its own disk whether that disk is old. See [the evidence](../../design/restart-evidence.md).

| Part | Avoidable? |
|---|---|
| A solo commit needs another node | No. If only the leaf knew of the commit, its return with an old disk would look like an ordinary restart, and it would serve without the write |
| It needs two of three | Only by moving the outage. The nodes that a commit and a restart ask must overlap, so one of three for a commit means all three for a restart |
| Replacing witnesses needs the master | Not without a majority of the voters: a restart must learn which witnesses are current |
| One returned leaf needs every aggregator's memory | Not while a healthy pair commits by itself; see below |

Take two runs. In one, the leaf returns with its current disk. In the other, the restarted aggregator had acknowledged one
more write, and the leaf returns with a copy of its disk from just before that. Only the absent partner and the aggregator's
lost memory differ, so a leaf that serves in the first loses a write in the second. Positions that the aggregator saves
later leave the same gap. A sync on a third node before each acknowledgement would close it, at the
[cost of witnesses](../../design/restart-evidence.md#cost) for every write, and would make every pair depend on other nodes. Not attempted.

With one aggregator and two leaves, both leaves are also voters. If the second leaf restarts before the master has removed the first from the voters, which takes
about 3 s, one voter is down and one unverified. No master then confirms the restart until the partner returns. A restart after the removal served within 0.3 s.

**Tests.** `RestartTest.OneReturnedLeafServesInAClusterOfThreeNodes`, `test_solo_leaf_serves_without_most_witnesses` and
`test_one_returned_leaf_serves_after_an_aggregator_restart` are expected to fail.

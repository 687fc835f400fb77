# A solo leaf with two witnesses stops if one is down and the other restarts (open)

**Found by** a model-run comparison of the [log witnesses](../../design/log-witnesses.md) with release 0.3.0.

**Symptom.** Exactly two nodes run outside a pair, as in a cluster of two aggregators and two leaves. One leaf is down.
One aggregator fails, and the other restarts before a master has removed the first from the witnesses. Without a quorum
of voters, statements then get error 1213 until the failed aggregator returns. Release 0.3.0 continued, so this is an
exception to promise 6 that 0.3.0 did not have.

**No fix keeps the automatic takeover in such a cluster.** Let A be the solo leaf, B its partner, and X and Y the
aggregators. Take two runs, in both of which A is paused at the same moment.

1. B stays down. Y fails. X restarts with its own disk. A resumes.
2. B returns and takes over with X and Y, to which a paused A looks like a lost one. B acknowledges a write. X restarts
   with an image of its disk from the moment of the pause. A resumes, and the network separates A and X from B and Y.

A and X have the same state and get the same messages in both runs, and no further node exists that they could ask. If
they serve in the first run, they serve in the second, and break promises 3 and 4 with only one stale disk. So either A
stops in the first run, or B never takes over from a leaf that does not answer.

**Choice.** The takeover stays. Without it, every loss of a solo leaf in such a cluster would need an operator, and that
takes two failed nodes. This outage takes three, loses nothing, and ends by itself when the aggregator returns.

**Independent check of the argument: it holds.** A model-run review by someone who did not write it tried three ways out.

| Attempt | Why it fails |
|---|---|
| Serve if A was never paused | A's lease lapses while X restarts. From then on, a split that leaves A alone looks the same as the pause |
| X syncs each fence before it answers | It does. The image of the second run is older than the fence, and the assumptions allow one such disk |
| A takeover leaves a mark on A | A is unreachable in both runs |

Only a restart of X within one lease of 0.5 s could be told apart, which no real restart can be relied on to meet.

**Tests.** `test_solo_leaf_serves_with_a_restarted_witness_and_no_quorum[2]` is the first run, and is expected to fail.
`WitnessLogTest.OneOfTwoWitnessesDoesNotReviveTheFormerPrimary` is the second.

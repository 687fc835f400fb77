# After a forced election, a stale partner does not take over (open)

**Found by** an independent model-run test of the core under faults.

**Symptom.** A solo leaf was lost together with most voters, while all witnesses ran. After `AGGREGATOR SET AS MASTER FORCE`,
the partner logged "its witnesses do not know the end of the log". `REMOVE LEAF ... FORCE` then restored all rows.

**Cause.** `Candidate::VerifyTarget` needs a record from the forced epoch, which only the lost primary could write.

**No safe fix is possible.** Take two runs. In both, the network separates the solo leaf and most voters from all other nodes, and
those nodes are lost later. In the first run, nothing is written meanwhile. In the second, the separated voters have a master, the solo
leaf makes them its witnesses, and it acknowledges a write. The remaining nodes have the same state in both runs. A takeover in the
first run is therefore also one in the second, where it loses that write without a report. `FORCE` recovers the same rows, and reports
the interval.

An independent check made both runs on real processes. The partner refused in both, and `FORCE` restored the same rows. The argument
assumes that a solo leaf keeps writing after it has lost all of its witnesses, as [the guarantees](../../../docs/guarantees.md) promise. If
the former witnesses had to confirm their replacement, they could tell the runs apart, but their loss would stop all writes.

**Tests.** `ForcedElectionTest.StalePartnerTakesOver` is the first run, and is expected to fail.
`ForcedElectionTest.StalePartnerDoesNotServeWithoutTheWritesOfLostWitnesses` is the second.
`RestartTest.StalePartnerTakesOverInAClusterOfThreeNodes` is also expected to fail: both leaves are voters there, so the loss leaves no master.

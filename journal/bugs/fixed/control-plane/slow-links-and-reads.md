# A leaf with a slow link or slow disk reads was not demoted

**Found by** a model-run review of [degraded nodes](../../../design/degraded-nodes.md).

**Symptom.** Its pair stayed slow until an operator detached it.

**Cause.** The master judged scheduling delays, log writes and compactions. Nothing measured round trips or reads.

**Fix.** Ported from the [refused submission](../../../design/refused-submission.md). A link is compared with its own shortest round trip,
because a partner can be in another site. The median misses packet loss, which delays only some heartbeats, so the second
highest of twenty counts too. Reads have a standing probe of one block, since log writes say nothing about them.

**Cost.** Each leaf makes two direct reads of 4 KiB a second.

**Tests.** `DegradationTest`: `DemotesAndReadmitsALeafWithSlowReads`, `DemotesAndReadmitsALeafWithASlowLink`,
`DemotesALeafForRepeatedRetransmissionsButNotForOneInterruption` and `KeepsLeavesThatShareASlowLink`.

# A lost pair's job locked rows on healthy pairs

**Found by** an independent model-run test of solo leaves and takeovers.

**Symptom.** Row expiration deleted parents whose children were on another pair, and the parents' pair was lost. 12 s later,
reads on the healthy pair still failed, because "a row belongs to a prepared transaction".

**Cause.** Only the coordinator withdraws votes, and a job's coordinator ran on the primary of its partition. So the loss of a
pair was also the loss of that coordinator.

**Fix.** A leaf's coordinator refuses a commit that has participants both inside and outside its own pair. The master then runs
the rest of that slice, as after any error 1213. The check is at the commit, so it covers cascades, global indexes, reference
tables and key changes alike. A decision record on a healthy participant was rejected on paper: it only moves the doubt to
the loss of that participant's pair.

**Cost.** With several pairs, the rows of such batches pass through one thread of the master, as in release 0.3.0,
so those jobs no longer gain from more leaves. Each slice of 2 s also wastes one batch on the leaf. The master runs eight
batches of a pass at a time, which bounds its memory. Sorted index builds and batches within one pair stay on the leaves.
A batch that is one expired row with a large cascade runs twice: with 1.6 million children on four leaves of one busy machine,
its deletion took 23 s instead of 16 s.

**Tests.** `LostPairJobTest.ChildrenOfExpiringRowsStayReadable` loses the pair once a read shows a prepared batch, so it does
not depend on the pacing of jobs. `FallbackLimiterTest` checks the limit.

# A lost pair's job locks rows on healthy pairs (open)

**Found by** an independent model-run test of solo leaves and takeovers.

**Symptom.** Row expiration deleted parents whose children were on another pair, and the parents' pair was lost. 12 s later,
reads on the healthy pair still failed, because "a row belongs to a prepared transaction".

**Cause,** from reading the code. Only the coordinator withdraws votes, and a job's coordinator runs on the primary of its
partition. So the loss of a pair is also the loss of that coordinator.

**Test.** `LostPairJobTest.ChildrenOfExpiringRowsStayReadable` is expected to fail.

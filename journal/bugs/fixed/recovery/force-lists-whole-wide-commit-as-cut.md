# FORCE listed a whole commit of over 64 partitions as cut

**Found by** an independent model-run test of wide commits during forced recoveries.

**Symptom.** A commit in 70 partitions, none of which was forced, kept all its rows. The report listed 69 of them as `cut`, so an operator
who followed it would have undone most of a whole, confirmed transaction.

**Cause.** Only the anchor logs a list of more than 64 participants. For every other branch, the report assumed that each forced partition had taken part.

**Fix.** The report first reads the anchors' lists, and counts only the forced partitions in them. If the anchor's record is lost too, it assumes all, as before.

**Cost.** In a cluster of more than 64 partitions, the report scans the logs of the lost interval once more, without row images.

**Test.** `ForcedTransactionTest.WideTransactionIsCutOnlyIfAParticipantIsForced`.

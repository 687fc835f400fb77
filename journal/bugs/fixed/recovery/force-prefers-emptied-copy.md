# FORCE preferred an emptied copy to the stale partner

**Found by** the independent model-run test of the operator's tools.

**Symptom.** One damaged byte set a solo leaf's shard aside. The event said that its disk was old, and
`ATTACH LEAF ... FORCE` left 0 of the 200 rows that the running partner had.

**Cause.** The master judged a copy's completeness by the map alone.

**Fix.** A primary without any record reports a refusal of its own. `FORCE` then continues from the best other complete
copy, and skips the partition while that copy can still return.

**Test.** `RestartTest.ForcePrefersTheStalePartnerToAnEmptiedCopy`.

# A degraded leaf that a spare has replaced never takes over

**Found by** an independent model-run test of the core under faults.

**Symptom.** A spare replaced a degraded leaf, and its partner was lost during the spare's rebuild. The degraded leaf ran and
the witnesses were complete, but the partitions refused service for as long as it was slow. `REMOVE LEAF ... FORCE` was refused
too.

**Cause.** `IsNeeded` in the degradation detector tested only `partner_id`, which the replacement has cleared, and copies that are in
sync. `NominateCandidate` refuses a degraded leaf, because it counts as down.

**Fix.** The master also readmits a leaf whose stale copy was once complete, as soon as that partition needs a takeover.

**Test.** `DegradationTest.ReplacedLeafTakesOverIfItsPartnerIsLostDuringTheRebuild` failed without the fix.

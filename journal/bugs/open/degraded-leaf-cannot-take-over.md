# A degraded leaf that a spare has replaced never takes over (open)

**Found by** an independent model-run test of the core under faults.

**Symptom.** A spare replaced a degraded leaf, and its partner was lost during the spare's rebuild. The degraded leaf ran and
the witnesses were complete, but the partitions refused service for as long as it was slow. `REMOVE LEAF ... FORCE` was refused
too.

**Cause,** from reading the code. `IsNeeded` in the degradation detector tests only `partner_id`, which the replacement has
cleared, and copies that are in sync. `NominateCandidate` refuses a degraded leaf, because it counts as down.

**Test.** No test shows this bug yet.

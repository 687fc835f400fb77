# A stalled standby shows no error (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the source had moved its archive, the standby showed `applying`, a growing lag and no `Error`. The same
happens while the source's leaves are down. A promotion after such a move lacks all later writes, without a warning.

**Cause,** from reading the code. Without a new recovery point, `PlanStandbyRound` returns an empty round, which
`StandbyController::RecordStatus` takes for progress.

**Test.** No test shows this bug yet.

# A standby stops advancing at large rows (open)

**Found by** an independent model-run test of feature interactions.

**Symptom.** Both clusters had 128 MiB and 64 partitions, and a client inserted 120 rows of 4 MB. The standby's leaves reached
304 MiB, and had applied none of the rows 70 s later, with the error "overloaded with writes". `PROMOTE STANDBY` then failed.
With 512 MiB, 50 rows of 15 MB were applied.

**Cause,** from reading the code. `ServeStandbyTasks` admits 16 tasks of any size, and charges nothing. `ApplyBatch::StoreParts`
does not retry error 1213, so `StandbyController::RunTasks` cancels all tasks, and the next round repeats the same burst.

**Test.** No test shows this bug yet.

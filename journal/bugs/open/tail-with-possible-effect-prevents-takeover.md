# Some log tails still prevent a takeover after a crash of both leaves (open)

**Found by** a review of the [fix for other tails](../fixed/recovery/tail-prevents-takeover.md).

**Symptom.** Both leaves crash while B has a record that A lacks. A restarts, serves alone and is lost. If B's record is a range
deletion, an ingestion or a write of the stored value, B logs `its witnesses lack records` and does not take over. `FORCE` then
loses A's solo writes in that partition, although the witnesses have them.

**Cause,** from reading the code. B may truncate its tail only if its rows prove that the tail has had no effect. Such records
allow no proof. Storing the applied position with every record would be exact, but needs a new format.

**Test.** No test shows this bug yet.

# The generated ids of LOAD DATA need not be consecutive (open)

**Found by** a review of the [fix for INSERT ... SELECT](../fixed/transactions/insert-select-id-gaps.md); it was not run.

**Symptom.** Rows of another connection can get ids between those of a large `LOAD DATA`.

**Cause,** from reading the code. A load generates the ids of each batch separately.

**Test.** No test shows this bug yet.

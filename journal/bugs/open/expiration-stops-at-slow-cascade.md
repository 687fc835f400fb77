# A cascade that always times out stops the expiration of its partition (open)

**Found by** a review of the [fix for failing rows](../fixed/schema/expiration-stops-at-failing-row.md); it was not run.

**Symptom.** If the cascade of one expired row times out in every pass, the later rows of its partition do not expire.

**Cause,** from reading the code. A pass skips a row only after a permanent error. A transient error ends the pass.

**Test.** No test shows this bug yet.

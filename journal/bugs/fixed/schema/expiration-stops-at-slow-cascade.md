# A cascade that always timed out stopped the expiration of its partition

**Found by** a review of the [fix for failing rows](../schema/expiration-stops-at-failing-row.md).

**Symptom.** While the cascade of one expired row timed out, for example at a child that a transaction had locked, the later rows of its
partition did not expire.

**Cause.** A pass skipped a row only after a permanent error. A timeout halved the batch, and in the end stopped the pass.

**Fix.** A pass skips a row that alone has exceeded the longest lock wait of a batch, or a timeout of 19 s.

**Cost.** Each such row takes that time in each pass. A pass waits 20 s instead of 15 s for an unavailable partition.

**Test.** `RowExpirationTest.ARowWhoseCascadeTimesOutDoesNotStopItsPartition`.

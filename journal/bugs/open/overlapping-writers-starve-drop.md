# DROP, TRUNCATE and RENAME wait for as long as long transactions overlap (open)

**Found by** a review of the [fence of replaced tables](../fixed/schema/replacement-overtakes-writers.md); it was not run.

**Symptom.** These statements do not end while transactions of more than 20 s keep overlapping on the table.

**Cause,** from reading the code. The fence delays new writers for at most 20 s in each attempt, and then lets them pass.

**Test.** No test shows this bug yet.

# The repair after FORCE numbered rows again

**Found by** the independent model-run test of the operator's tools.

**Symptom.** NULL became 0 in a column that had once been added with `AUTO_INCREMENT`. If that column had been dropped,
each row used up a value of another column's sequence.

**Cause.** The repair took every NULL in that column for a row that the job had missed.

**Fix.** It repeats the numbering only while the column, or its conversion, still has a sequence.

**Test.** `ForcedRecoveryTest.NumberingIsNotRepeatedForAColumnThatHasLostItsSequence`.

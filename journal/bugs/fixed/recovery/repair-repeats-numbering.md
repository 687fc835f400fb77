# The repair after FORCE numbered rows again

**Found by** the independent model-run test of the operator's tools.

**Symptom.** NULL became 0 in a column that had once been added with `AUTO_INCREMENT`. If that column had been dropped,
each row used up a value of another column's sequence.

**Cause.** The repair took every NULL in that column for a row that the job had missed.

**Fix.** A stored NULL stays if the column, or its conversion, is nullable and has no sequence.

The first fix skipped the whole rewrite of a column without a sequence. The next independent test showed that this erased
older values: `MODIFY id ... AUTO_INCREMENT` also converts the column, and a hidden key between two key changes was 0 in
every row. The repair now follows such a column through its conversions, and numbers rows from above its stored values.

**Test.** `ForcedRecoveryTest.NumberingIsNotRepeatedForAColumnThatHasLostItsSequence`,
`OlderRowsGetNumbersAlthoughTheSequenceIsDroppedAgain` and `NumbersWithoutASequenceExceedThoseOfOtherPartitions`.

# A new `AUTO_INCREMENT` sequence started below the largest value

**Found by** a model-run review of the passes that schema jobs make over a table. It needs no fault.

**Symptom.** After `ALTER TABLE ... MODIFY n INT AUTO_INCREMENT`, the next value was 30,000 although a row had 900,000.
That happened in 9 of 15 runs in which a client kept updating the primary key of that row.

**Cause.** The job finds the largest value in batches, in the order of the primary key. An update of that key can move a
row behind the pass, and does not advance the sequence unless it changes the column.

**Fix.** Once the sequence is public, the job also reads the maximum from one snapshot. That costs one query.

**Test.** `UnfinishedChangeTest.ANewSequenceStartsAboveARowThatMovesBehindTheJob`.

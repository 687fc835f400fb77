# The numbering of a column repeated ids that clients wrote meanwhile

**Found by** the independent model-run test of AUTO_INCREMENT, loads and backups.

**Symptom.** `MODIFY id ... AUTO_INCREMENT` gave rows with 0 the ids of rows that were inserted or moved during the job.
A row whose id was set to NULL got its earlier id back.

**Cause.** The job read the highest id once, in a pass that a moved row could evade. Writers cannot see the hidden
numbers, and NULL kept any earlier hidden value.

**Fix.** The statement reads the highest id from a snapshot, and the job numbers above it. Until the job ends, a write
of a higher id gets error 1213, as does one that replaces an explicit id by NULL or 0. Advancing the sequence instead
would not help, because the id that a client writes next is usually taken already.

**Test.** `ConversionTest.NumberingRepeatsNoValueThatIsInsertedMeanwhile`,
`ConversionTest.NumberingStartsAboveARowThatMovesBehindTheJob` and `NumberingRestoresNoValueThatAnUpdateHasRemoved`.

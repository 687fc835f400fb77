# FORCE revived rows that were deleted after a change of the primary key

**Found by** a simulated test of the log archive. It also occurred with the witnesses' records alone.

**Symptom.** While one leaf was down, a table's primary key was changed and rows were deleted. After `FORCE`, the deleted rows
were back, although the forced copy had received the whole log.

**Cause.** The map showed that the copy had missed the job, so the repair converted the table's former rows again. The map does
not show what the witnesses or the archive have added to a copy.

**Fix.** If the copy's log was extended, and the lost interval starts after the job's end, the copy's own fence of the table
decides, as it does for a stale disk image.

**Test.** `PairRestoreTest.StaleCopyGetsTheWitnessedWritesOfItsLostPartner`, and the same for archived writes.

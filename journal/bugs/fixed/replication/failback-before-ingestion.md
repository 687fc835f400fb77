# A leaf took its primaries back before it could serve them

**Found by** the independent model-run test of large commits, loads and many tables.

**Symptom.** After a leaf had missed the end of a large load, reads of other tables failed for up to 40 s, and the
leaf passed its memory limit.

**Cause.** A replica acknowledges stored records while it merges a load, so it was admitted and promoted. It kept all
later records in memory.

**Fix.** The replica reports the merge to its primary. Until its end, the primary pauses the catch-up, asks for no
admission and starts no move.

**Test.** `ReturningCopyIsAdmittedOnlyAfterItsIngestion` and `PlannedMoveWaitsForTheIngestionOfItsTarget` of
`FailoverTest`.

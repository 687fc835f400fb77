# A counter update without a match kept no lock under REPEATABLE READ

**Found by:** the random interleavings of `tests/concurrency`, whose checker then skipped the case.

**Symptom:** Another client could change the row at once, which MySQL prevents at that level.

**Cause:** Only SERIALIZABLE kept the lock, so that buyers of a sold-out item would not queue.

**Fix:** REPEATABLE READ keeps it too, so such buyers queue at that level.

**Test:** `FailedDecrementTest.KeepsLockAboveReadCommitted`, and the checker of `tests/concurrency`.

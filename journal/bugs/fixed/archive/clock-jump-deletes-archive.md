# One leaf's wall clock deleted the archive

**Found by** an independent model-run test of the log archive.

**Symptom.** The primary of partition 0 was 8 days ahead for 35 s, and no earlier backup could be continued afterwards.

**Cause.** The expiry took its cutoff from one wall clock. So did the release of retained log segments and the deletion of
key change records. The purge of the binary log used commit timestamps, which follow the fastest clock.

**Fix.** All four use `GetConfirmedWallTime()`. An object's index omits a run only after its objects are gone, and a new
primary ignores a close time in the future.

**Cost.** A clock that is behind delays deletions. A checkpoint within 100 ms of a jump can still release retained segments
by the local clock.

**Test.** `PointInTimeRestoreTest.OneWallClockThatIsAhead*` and `WallClockRetentionTest.*` failed without the fix.

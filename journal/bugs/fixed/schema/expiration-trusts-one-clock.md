# Row expiration trusted the wall clock of one leaf

**Found by** an independent model-run test of background jobs.

**Symptom.** A leaf whose wall clock was two hours ahead deleted all rows of its partitions within 2 s, although they were seconds old
under a TTL of one hour.

**Cause.** `ExpireRows()` computed its cutoff from the local wall clock.

**Fix.** `ControlClient::GetConfirmedWallTime()` returns the earliest of the local time, the master's time, and the median of the times
that heartbeats report to the master from other failure domains. Remote times continue on the monotonic clock, so they do not follow a
local step. The master's clock alone would have moved the bug to the master, and to a leaf on the master's machine.

**Cost.** A heartbeat and its reply each have one more field, which 0.4.0 ignores. A master whose clock is behind delays all expiration.

**Test.** `RowExpirationTest.AClockThatIsAheadDeletesNoLiveRow`.

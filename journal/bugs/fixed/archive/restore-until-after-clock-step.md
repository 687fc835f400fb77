# RESTORE ... UNTIL restored another moment after a step of a wall clock

**Found by** an independent model-run test of the log archive.

**Symptom.** After one leaf's clock was an hour ahead for 2 s, a restore lacked every commit since the step, or included commits long
after the moment. After all clocks stepped 0.8 s ahead of the cluster clock, it included a later `DELETE`. None gave a warning.

**Cause.** The restore compared commit timestamps with wall times, and took the wall times from each primary's own clock.
`SHOW LOG ARCHIVE`, the lag metric, the count of gaps, recovery points and pins had one of these two mistakes too.

**Fix.** A node whose clock deviates from the median of all nodes records the median. The restore
[maps the moment to a timestamp](../../../../docs/internals/log-archive.md#from-a-wall-time-to-a-timestamp) through the close
records around it, also in archives of release 0.4.0, and refuses a time that is ambiguous. `GetConfirmedWallTime()` would not do,
because it is a minimum, which one slow clock moves.

**Cost.** One more field in the reply to a heartbeat. After a clock step, a restore can verify its files twice. A deviation below
250 ms is not corrected, and neither is any in a cluster of two nodes.

**Test.** `RestoreMomentTest`. `RandomRestoreTest` restores random moments of runs with schema changes, failovers, moves, clock
steps and outages, and compares each with the clients' record.

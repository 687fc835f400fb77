# Row expiration took local times as UTC

**Found by** an independent model-run evaluation of release 0.4.1.

**Symptom.** With `time_zone = '-08:00'`, a new row with `DATETIME DEFAULT CURRENT_TIMESTAMP` and a TTL of four hours was deleted
within 2 s.

**Cause.** A `DATETIME` or `DATE` has no time zone, and the cutoff was always computed in UTC. An `ALTER TABLE` that converted the TTL
column from `TIMESTAMP` to `DATETIME` had the same effect, because the conversion stores the session's local time.

**Fix.** The TTL column has a list of time zones, and the cutoff is the lowest of theirs. `AT TIME ZONE` sets the list. Otherwise it
gains UTC and the zone of the defining session.

| Option | Defect |
|---|---|
| Only the session's zone | East of UTC, an application that stores `UTC_TIMESTAMP()` would lose rows early |
| The global `time_zone` at each pass | A `SET GLOBAL` or a restore into another cluster would delete rows |
| Always the westernmost offset | Every row of a UTC application stays twelve hours longer |
| Require the clause | Refuses definitions that work today |
| Both UTC and the session's zone | Chosen. A wrong guess only delays a deletion |

A new interval keeps the earlier zones of its column, because an operator's session often has another zone than the application.
`SHOW CREATE TABLE` prints the whole list, because a dump is loaded in UTC.

`NOW() - INTERVAL` in local time is not enough. After the clocks go forward, it deletes rows an hour early, and so it does for the second
occurrence of a repeated hour. The cutoff is therefore also limited by the elapsed time.

**Tests.** `RowExpirationTest.ALocalTimeExpiresOnlyOnceItHasInEveryZone`, `DefinitionsKeepTheirTimeZones` and
`AChangeOfTheUtcOffsetShortensNoLifetime`.

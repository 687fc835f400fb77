# A MySQL replica evaluated checks in UTC

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** A session with `time_zone = '+09:00'` wrote a row that satisfied `CHECK (HOUR(created) < 6)`. The replica stopped
with error 3819.

**Cause.** A replica evaluates checks again, but `TimeZoneFinder` considered only generated columns.

**Fix.** The logged offset also satisfies the checks that depend on the time zone.

**Cost.** The reader evaluates such checks at least once for each row.

**Test.** `test_checks_have_the_time_zone_of_their_writer`.

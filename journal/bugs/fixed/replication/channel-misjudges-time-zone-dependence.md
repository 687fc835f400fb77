# A channel misjudged which schema changes depend on the time zone

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** With a source whose `SYSTEM` time zone has daylight saving time, a channel stopped at changes that release 0.4.0
applied correctly: a generated column on `deleted_at IS NULL` or on another new column, and the defaults `(UTC_TIMESTAMP())`,
`(UNIX_TIMESTAMP())` and a `TIMESTAMP` literal with an offset. It silently stored UTC for a `DATETIME` default with an offset.

**Cause.** `EffectChecker` took each use of a `TIMESTAMP` column, an unknown column or the statement's time as dependent, and
ignored the offsets of literals.

**Fix.** It knows these forms. A literal depends on the time zone if it has an offset or its column is a `TIMESTAMP`, but not both.

**Cost.** None.

**Test.** `test_system_time_zone_without_a_fixed_offset_stops_a_conversion`.

# Texts with a UTC offset, and constraints, were evaluated in another time zone

**Found by** an independent model-run test of clients and connectors.

**Symptom.** An `ALTER TABLE` that turned texts such as `2024-01-01T10:00:00+02:00` into `DATETIME` values gave a replica, or a
channel's table, other values. A check or a unique expression on a `TIMESTAMP` stopped a replica, and a check stopped a channel. A
channel stored another default for `_latin1'é'` if the source's client and connection had different character sets.

**Cause.** Both directions took only `TIMESTAMP` columns and Unix times as dependent on the zone. A channel tested all checks in UTC.

**Fix.** The log has the session's zone for such conversions, checks and indexed expressions, and rows get the offset of their indexed
expressions. A channel skips the checks that depend on the zone, which its source has enforced. It stops at such a conversion in a
`SYSTEM` zone with daylight saving time, and at that introducer.

**Cost.** A replica needs time zone tables if a session with a named zone converts any text to a time.

**Tests.** `test_text_with_an_offset_is_converted_in_the_time_zone_of_the_change`,
`test_added_constraint_has_the_time_zone_of_its_session`, `test_row_that_meets_a_constraint_in_its_time_zone_is_applied`,
`test_system_time_zone_without_a_fixed_offset_stops_a_conversion` and `test_schema_change_that_would_give_other_values_stops_the_channel`.

# A channel stopped at two harmless schema changes

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** A channel stopped at a new `DATETIME DEFAULT CURRENT_TIMESTAMP` if the source's `SYSTEM` zone had daylight saving time.
With another `default_collation_for_utf8mb4`, it stopped at `CHARACTER SET utf8mb4 ENGINE = InnoDB COLLATE ...`.

**Cause.** The channel knew only whether the zone had a fixed offset. It looked for `COLLATE` only directly after the character set.

**Fix.** When it connects, the channel finds the source's changes of the offset by bisection, and runs a statement with the offset of
its time. It takes collations from the parsed definitions.

**Cost.** About 22 more queries for each connection to such a source. A conversion of stored times still stops the channel there.

**Tests.** `test_system_time_zone_without_a_fixed_offset_stops_a_conversion` and
`test_schema_change_that_its_settings_do_not_affect_is_applied`.

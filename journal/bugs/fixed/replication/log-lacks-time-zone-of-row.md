# The binary log had an arbitrary time zone for some rows

**Found by** an independent model-run test of clients and connectors.

**Symptom.** A replica stored other `STORED` values, without an error, for a row with two UTC offsets of `America/Havana` or
`Asia/Irkutsk`. So it did for a row whose `VIRTUAL` column had been added in another zone.

**Cause.** The candidates of [the earlier fix](row-with-two-utc-offsets.md) lacked these zones. If none gave all generated values and
satisfied all checks, the log kept the zone of the previous row.

**Fix.** The candidates have one zone for each sequence of offsets between 1970 and 2038. If none fits, the log takes a zone that
gives the `STORED` values. Without such a zone it names an invalid one, so that a MySQL replica stops with the reason and other
consumers continue.

**Cost.** A replica stops at a row whose `STORED` values mix two zones or are wrong, such as one of release 0.4.0. The reader tries up to
three times as many zones for such a row.

**Tests.** `test_log_names_a_rare_time_zone`, `test_virtual_value_of_another_time_zone_leaves_stored_values` and
`test_row_that_no_time_zone_gives_stops_the_replica`.

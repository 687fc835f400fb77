# A channel computes virtual values with its own settings (open)

**Found by** an independent model-run test of clients and connectors.

**Symptom.** A channel stops with error 1062 at rows that differ in `UNIQUE KEY ((DATE(created)))` only in their writer's time zone.
It stops with error 1292 at a row that MySQL stored without strict mode, if a `VIRTUAL` column or an indexed expression warns about it.

**Cause.** A channel computes such values in UTC and in strict mode. Row events lack the hidden column of an indexed expression.

**Test.** The case `UNIQUE KEY` of `test_row_that_meets_a_constraint_in_its_time_zone_is_applied` is expected to fail.

# A channel computes virtual values in UTC (open)

**Found by** an independent model-run test of clients and connectors.

**Symptom.** A channel stops with error 1062 at rows that differ in `UNIQUE KEY ((DATE(created)))` only in their writer's time zone.

**Cause.** A channel computes such values in UTC. Row events lack the hidden column of an indexed expression, so the channel does not
have the source's key.

**Test.** The case `UNIQUE KEY` of `test_row_that_meets_a_constraint_in_its_time_zone_is_applied` is expected to fail.

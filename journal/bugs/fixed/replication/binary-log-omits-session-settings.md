# The binary log omitted the settings of a schema change

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** A replica converted `TIMESTAMP` values in UTC, renumbered a row with the key 0, or resolved the tables of a view in
another database.

**Cause.** All statements had the same status variables, and a view had its own database as the default.

**Fix.** `ALTER TABLE` has `NO_AUTO_VALUE_ON_ZERO`, and the job's time zone and time if its values depend on them. A view has its
default database and collation. The address of each schema change now stores the cluster version, so the events of earlier changes
keep their bytes and offsets.

**Cost.** It takes effect after `FINALIZE UPGRADE`. A replica needs time zone tables for a change that depends on a named zone.

**Tests.** `test_schema_change_has_the_settings_of_its_session`, `test_view_has_the_database_and_collation_of_its_session` and
`test_replica_needs_no_named_time_zone_that_a_change_does_not_use`.

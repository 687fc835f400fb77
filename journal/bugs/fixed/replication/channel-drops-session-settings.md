# A channel dropped settings of the source's session


**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** An `ALTER TABLE` gave existing rows other values than at the source under `SET NAMES cp1251`,
`TIME_TRUNCATE_FRACTIONAL` with `ADD COLUMN`, `PAD_CHAR_TO_FULL_LENGTH`, `HIGH_NOT_PRECEDENCE` and `lc_time_names`, and with a
clause in `/*!80400 ... */`. The channel showed no error.
So did a new `AUTO_INCREMENT` column, and a time zone `SYSTEM` other than UTC. The seeded test found that MySQL ignores `TEXT
DEFAULT ''` without strict mode, whereas the channel applied it.

**Cause.** `SourceStatement` lists the settings that it refuses, and accepts all others. `ReadSettings`
also returns at the first unknown variable.

**Fix.** `CheckSameEffect` accepts a setting only if the channel applies it, or if it cannot affect the statement. Unknown
status variables and bits of `sql_mode` stop the channel. So do new `AUTO_INCREMENT` numbers and volatile defaults if a row
would get them. Versioned comments that MySQL has executed are executed, and the default that it ignores is removed. The
connection asks the source for the offset of `SYSTEM` in each month from 1970 to 2037: a fixed offset is applied, and otherwise
a change that depends on the zone stops the channel.

**Cost.** One query for each connection. MySQL does not log `div_precision_increment` or `default_week_format`, so no replica
can apply them.

**Tests.** `test_schema_change_that_would_give_other_values_stops_the_channel`,
`test_schema_change_that_its_settings_do_not_affect_is_applied`,
`test_system_time_zone_without_a_fixed_offset_stops_a_conversion` and `test_three_servers_have_equal_rows`.

# A channel drops settings of the source's session (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** An `ALTER TABLE` gave existing rows other values than at the source under `SET NAMES cp1251`,
`TIME_TRUNCATE_FRACTIONAL` with `ADD COLUMN`, `PAD_CHAR_TO_FULL_LENGTH`, `HIGH_NOT_PRECEDENCE` and `lc_time_names`, and with a
clause in `/*!80400 ... */`. The channel showed no error.

**Cause,** from reading the code. `SourceStatement` lists the settings that it refuses, and accepts all others. `ReadSettings`
also returns at the first unknown variable.

**Test.** `test_schema_change_gives_the_values_of_the_source` in `tests/cluster/binary_log/test_channel_differences.py` is
expected to fail. It covers the locale and the padding.

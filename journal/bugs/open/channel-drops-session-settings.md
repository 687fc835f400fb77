# A channel drops settings of the source's session (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** An `ALTER TABLE` gave existing rows other values than at the source under `SET NAMES cp1251`,
`TIME_TRUNCATE_FRACTIONAL` with `ADD COLUMN`, `PAD_CHAR_TO_FULL_LENGTH`, `HIGH_NOT_PRECEDENCE` and `lc_time_names`, and with a
clause in `/*!80400 ... */`. The channel showed no error.

**Cause,** from reading the code. `SourceStatement` lists the settings that it refuses, and accepts all others. `ReadSettings`
also returns at the first unknown variable.

**Test.** No test shows this bug yet.

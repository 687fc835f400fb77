# RESTORE ... UNTIL kept every schema change in memory

**Found by** an independent model-run test of the log archive.

**Symptom.** After 800 `TRUNCATE` statements on a wide table, the aggregator reached 1,132 MiB with a limit of 512 MiB.

**Cause.** The first pass collected the old and the new definitions of every change since the backup, and its result is copied.

**Fix.** Once a later attempt shows that a change has taken effect, the pass drops its old definitions, and the earlier definitions that
it replaces. It keeps no definitions from after the moment. Only the addresses remain for each change.

**Cost.** If the moment's timestamp turns out to be lower than assumed, which takes a step of the clocks, the pass is repeated.

**Test.** `test_restore_across_many_schema_changes_stays_within_the_memory_limit`.

# A catalog that is already too large exceeds the memory limit (open)

**Symptom.** After a restart with a lower `--memory-limit`, or after a `RESTORE`, a large catalog can take a node past its limit.
For example, 176,000 columns took an aggregator to 167% of 64 MiB. The node logs a warning, and `RESTORE` returns one.

**Cause.** An aggregator keeps every definition decoded in memory, and the master has five copies during a change. The
[earlier fix](../fixed/limits/catalog-memory.md) refuses only growth, because refusing an existing catalog would make data unreachable.

**Fix.** None was tried. Aggregators would have to decode definitions on demand, and voters to store changes instead of whole maps.

**Test.** `test_catalog_of_many_columns_keeps_to_a_lowered_limit` is expected to fail.

# A clock snapshot showed wrong counters after a leaf's restart

**Found by** simulator seed 25, after the fix of the [voters' saved maps](../control-plane/leaf-voters-save-map-late.md) had changed its timing. Seeds 41 to
1,040 passed.

**Symptom.** Both leaves of a pair were killed, and one returned. About 0.2 s after it began to serve, a REPEATABLE READ transaction read 2 from two
counters that held 5 and 1. Reads of the present rows were right. Only the read through the partition's history was wrong.

**Cause.** In both partitions, the replica had applied a commit with an increment just before the kill, and the trace shows that record applied again at the
promotion. We infer that the history's first segment already had the record's rows, so that its operand counted twice.

**Fix.** While a history has only its first state, a replayed record with increments starts a new segment instead of being kept as operands.

**Test.** `simulation_seeds` includes seed 25, which failed without the fix. No scripted test exists, so a later change of timing can end that coverage.

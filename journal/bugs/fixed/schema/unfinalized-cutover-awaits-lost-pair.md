# Before FINALIZE UPGRADE, TRUNCATE spread the loss of a pair to a whole table

**Found by** an independent model-run test of the fencing of schema changes, beside release 0.4.0. No release has had the bug.

**Symptom.** A pair was lost, and a client ran `TRUNCATE`, `RENAME` or a swap of column names. Every statement on the table then got
error 1213 until the pair returned. Release 0.4.0 served the other partitions.

**Cause.** Cluster version 5 allows no drain step, so the job published its cutover at once. Statements wait for its fence, which needs
every partition.

**Fix.** At that version, the statement submits such a job only once all partitions answer a barrier. That costs one round of barriers.

**Test.** `UnfinalizedClusterTest.ATruncationDuringTheLossOfAPairLeavesOtherPartitionsUsable`.

# The binary log stopped at a transaction that exceeded the aggregator's memory

**Found by** a model-run test on real processes. At a memory limit of 128 MiB, updates of 200,000 short rows stopped a MySQL replica.

**Symptom.** Every reader of the binary log got error 1041 at that transaction. No change was skipped.

**Cause.** The leaves spill a large transaction to disk, but a reader collected each transaction in memory: the parts of each staged
branch in the decoder, all branches in the merger, and the events in the renderer.

**Fix.** All three keep their bytes in a `spill::ChunkBuffer`. Spilling only staged branches, the first idea, is not enough: on
3,200 partitions, a transaction of a gigabyte has only small branches. Dividing the transaction into several of MySQL's would have
needed no files, but a replica would show a part of it.

**Tests.** `test_replica_gets_transactions_that_exceed_memory` and `test_transaction_with_many_small_branches_gets_a_position`.

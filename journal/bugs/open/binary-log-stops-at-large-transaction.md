# The binary log stops at a transaction that exceeds the aggregator's memory (open)

**Found by** a model-run test on real processes. At a memory limit of 128 MiB, updates of 200,000 short rows stopped a MySQL replica.

**Symptom.** Every reader of the binary log gets error 1041 at that transaction. No change is skipped.

**Cause.** The leaves spill a large transaction to disk, but a reader collects each transaction in memory.

**Fix.** None was tried. The reader could keep the parts in spill files.

**Test.** `test_large_transaction_gets_a_position` is expected to fail.

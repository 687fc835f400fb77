# A channel's transaction of millions of rows exceeded the memory limit

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** One transaction with 4,000,000 narrow rows, 20 MB of events, took an aggregator with a limit of 512 MiB to 1,050 MiB.

**Cause.** The channel reserves eight times the size of the events, but `RowApplier` kept about 250 bytes for each row until the
commit.

**Fix.** `RowApplier` executes its pending changes whenever they reach 8 MiB, inside the same transaction. The peak is now 91 MiB.

**Cost.** A row that a large transaction changes repeatedly can be written more than once.

**Test.** `test_transaction_of_many_narrow_rows_stays_within_the_memory_limit`.

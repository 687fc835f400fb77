# Abandoned readers of the binary log filled the memory of the leaves

**Found by** an independent model-run test of crashes, hangs and stalls.

**Symptom.** A reader that reconnected seven times a second took a leaf to 769 MiB of 256.

**Cause.** A `LogCursor` stayed for 15 to 30 s, with the last records of each partition, and nothing limited their sum.

**Fix.** While the cursors of a thread buffer more than 1/64 of the memory budget, it drops those that have been idle for 200
ms, the oldest first.

**Cost.** A slow reader can then have to open its cursor again, which reads up to a segment twice.

**Tests.** `test_abandoned_readers_do_not_fill_the_memory_of_a_leaf`.

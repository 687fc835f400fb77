# Readers that connect at a high rate take a leaf past its memory limit (open)

**Found by** a rerun of an independent model-run test of crashes, hangs and stalls.

**Symptom.** With 16 readers of the binary log that each disconnect after the first events, a leaf used 375 to 400 MiB of 256. One reader
that reconnects ten times a second takes it to 234 to 328 MiB.

**Cause,** from reading the code. The [limit on cursors](../fixed/limits/binary-log-cursors-fill-leaves.md) drops only idle ones, and nothing charges
the records that the others buffer. Dropping cursors after 1 ms instead of 200 ms still gave 345 to 382 MiB.

**Test.** `test_frequent_readers_keep_a_leaf_within_its_memory_limit` is expected to fail.

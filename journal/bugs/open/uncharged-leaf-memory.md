# Some work takes a leaf past its memory limit (open)

**Found by** independent model-run tests of the storage engine, takeovers, queries and standbys.

**Symptom.** The figures are peaks of the resident size:

- 40 updates of all of 3,200 partitions on one pair: 1,099 MiB of 320.
- A takeover after a row of 16 MB was written in each of 32 partitions: 640 MiB of 256.
- 80 clients that pause in a scan of rows of 300 KB: 327 MiB of 128.

**Cause,** from reading the code. These buffers are limited by counts or not at all, and no budget is charged for them. In the
same order:

- Every branch of a commit copies and logs the list of all participants.
- The `WitnessReplay` of every partition runs at once.
- A paused scan keeps a read buffer and a block for each run.

**Test.** No test shows this bug yet.

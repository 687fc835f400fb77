# Witnesses filled up with the records of pairs that were in sync again

**Found by** an independent model-run test of solo leaves and takeovers.

**Symptom.** One pair ran on one leaf while a leaf of another pair was restarted three times. Each witness then had 70 MB, for under 1 MB of needed
records. It refused further records, and after the loss of the solo leaf, `FORCE` lost about 60 of 194 rows.

**Cause.** A record file mixes all partitions, and was deleted only when none of its logs was needed.

**Fix.** A witness rewrites a file of which less than half of the bytes or runs is needed, one file at a time, and renames the result over it. The
format is unchanged. A rewrite needs the memory of half a file, at most 8 MiB.

**Test.** `RecordStoreTest.OneNeededLogDoesNotKeepTheRecordsOfObsoleteOnes`, which also cuts the power during rewrites, failed without the fix.

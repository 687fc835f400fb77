# The generated ids of LOAD DATA were not consecutive

**Found by** a review of the [fix for INSERT ... SELECT](../transactions/insert-select-id-gaps.md).

**Symptom.** Rows of another connection got ids between those of a `LOAD DATA` of more than one batch.

**Cause.** Each batch generated its own ids, because the number of rows was not known until the file ended.

**Fix.** If the file gives no ids, the aggregator first reads it into a spill file and counts its rows. The first batch reserves all ids, and
each batch derives its own from its position, also when it runs again. A file is streamed as before from its first explicit id on, and, with a
warning, if the disk is full. A load that computes the column in `SET` is not counted. A guessed reservation would leave gaps, and a lock
would block other inserts.

**Cost.** The aggregator needs disk space for such a file, and sorts only after it has received it. On a busy machine, 3 million rows of 80
bytes took 4.0 to 4.2 s instead of 3.4 s.

**Test.** `LargeLoadTest.GeneratesConsecutiveIdsBesideOtherInserts`.

# A schema job holds a very large row for over 300 ms (open)

**Found by** a model-run review of the [fix of batch timeouts](../fixed/schema/job-batch-timeouts.md).

**Symptom.** On a busy machine, a client waited 2.7 s for the lock of a row of 60 MB, and 0.7 s for one of 10 MB.

**Cause.** A batch of one row that exceeds its 300 ms gets more time. Otherwise the job would never end.

**Open.** The limit and the end of the job exclude each other for such a row. Its rewrite needs its lock, and on that
machine merely locking and reading the row of 60 MB took 0.44 s. Giving way to a waiting client would not keep the
limit either, because a commit cannot be interrupted, and it would starve the job on a busy row.

Converting outside the lock, and only comparing and writing under it, cannot keep the limit. An `UPDATE` that copies the
value within its leaf does just that write. These are the longest waits of a locking read in three runs each, on a
machine with a load of over twice its 32 cores:

| Row | Alone | Beside that `UPDATE` | Beside the job |
|---|---|---|---|
| 5 MiB | Under 0.01 s | 0.17 to 0.23 s | 0.20 to 0.22 s |
| 10 MiB | 0.09 to 0.22 s | 0.45 to 0.77 s | 0.54 to 0.69 s |
| 60 MiB | 0.41 to 0.58 s | 1.8 to 2.6 s | 2.6 to 4.2 s |

Only a row format that converts at each read would avoid the write. It was not built.

A separate limit for small rows was built and dropped. In the simulator it changed no wait, because an unavailable
partition is refused within 30 ms. With or without it, a batch whose write has gone to a silent leaf keeps its locks
until that link times out after 1.2 s, like any transaction.

**Test.** `test_job_holds_a_large_row_no_longer_than_a_batch` is expected to fail.

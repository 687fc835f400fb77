# A slow disk blocked the leaf threads, so reads of cached rows failed

**Found by** two marketplace runs of release 0.3.0 that stalled for 1.4 and 2.5 s with about 10,000 errors each, while the disk's mean
write latency was 1 ms. We have no trace of those runs. `bench.slow_disk` gives the same symptom.

**Symptom.** While the block device completed no request for 0.4 s, reads of cached, unlocked rows failed with error 1213, `its leaf does not
answer`. That happened in 25 of 50 stalls on the LSM engine and in 16 of 50 on RocksDB. Half of those stalls froze only the file system.

**Cause.** Samples of the leaf threads' kernel stacks showed four calls that we had taken for non-blocking:

| Call | It waited for | Samples |
|---|---|---|
| `io_uring_submit` of a direct read | Room in the device's queue (`blk_mq_get_tag`) | 56 |
| `preadv2` with `RWF_NOWAIT` | The same, because it starts the read of a missing page before it fails | 49 |
| `io_uring_submit` of a log write | The journal of ext4, to update the file's modification time | 3 |
| `open` | An RCU grace period, to double the table of descriptors | 1 |

Our first script did not reproduce it. The marketplace's connections all waited for commits within milliseconds, so nothing touched the disk
during a stall. It took separate connections that read uncached rows, and stalls in quick succession.

**Fix.** A thread of each reader submits the reads, one batch for each iteration of the loop. `cachestat` precedes `preadv2`, and table files have
`O_NOATIME`. Log writes have `IOSQE_ASYNC`. A node enlarges its table of descriptors before it starts threads. Where `cachestat` is missing or
denied, the second call stays as it was.

A polling kernel thread (`IORING_SETUP_SQPOLL`) would take a core for each leaf thread. `IOSQE_ASYNC` for reads would submit them one at a time,
and hold a kernel worker for each buffered one. Neither was built.

**Result.** No read failed in 50 stalls on each engine. One read on the LSM engine waited, probably for a row that the full cache had not admitted. The script now
rewrites its rows and reads each 20 times before a stall, and then none of 50 stalls held up a read.

**Cost.** With cold files at 70,000 statements/s and 0.78 disk reads for each, a statement takes 77 to 80 µs instead of 70 to 74 (three alternating runs of 4 s).
The read p99 was 6.1, 92 and 6.5 ms, against 5.5 to 5.6. The kernel workers of the log take about 0.6 µs at 135,000/s. The latency of a single connection's commit was not timed.
Linux AIO might save the submitting thread's wake-up for each completion.

**Test.** `test_cached_reads_continue_while_the_disk_stalls`.

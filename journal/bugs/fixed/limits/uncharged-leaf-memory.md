# Wide commits, takeovers and paused scans took a leaf past its memory limit

**Found by** independent model-run tests of the storage engine and of takeovers.

| Work | Peak before | Peak now | Limit |
|---|---|---|---|
| 40 updates of all of 3,200 partitions on one pair | 1,099 MiB | 125 MiB | 320 MiB |
| A takeover after a row of 16 MB in each of 32 partitions | 640 MiB | 175 MiB | 256 MiB |
| 80 clients that pause in a scan of rows of 300 KB | 327 MiB | Within the limit | 128 MiB |

**Causes and fixes,** in the same order:

- Every branch on the anchor's leaf thread copied and logged the list of all participants. Now only the anchor keeps a list of
  more than 64, as the log format already allowed.
- The `WitnessReplay` of every partition ran at once, and each kept the parts of its commit in memory. A replay that holds 256 KiB of
  large values now needs a slot. A leaf thread has one slot for each GiB of the memory limit, and at least one. A replay that reads
  nothing for 2 s loses its slot. The first attempt counted only applied parts, and missed those that the replay had read ahead.
- A paused scan kept a read buffer and a block for each run, and its reservation counted neither. `io::FiberBufferSize` now adds
  them up for the scan's fiber. A scan counts with at most a sixteenth of the budget, so that a few scans of very large rows
  still run. Only its first chunk can be refused. A global count was rejected, because running scans would then make others fail.

**Cost.** A takeover replays large rows with less parallelism. Fewer results with large rows can be unread at once before error 1041.
The blocks that RocksDB's iterators pin are still only estimated from the size of the rows.

**Tests.** `tests/cluster/limits/test_leaf_memory.py` and `WitnessLogTest.TakeoverReplaysOneLargeCommitAtATime`.

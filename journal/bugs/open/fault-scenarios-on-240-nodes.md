# Nine fault scenarios failed on 240 nodes (partly open)

**Found by** the fault checker, in one run of release 0.4.0 on 40 aggregators and 200 leaves that shared one machine and one
disk. No write was lost, and no answer was wrong.

**Results.** Each scenario ran again at that size while the fixes below were made. Other work took the machine's 32 cores to a load
average of 60 to 280, and stalled its disk for 3 to 4 s several times. So gaps and outages say little, and need a run on an idle machine.

| Scenario | Release 0.4.0 | The last later run |
|---|---|---|
| `heavy-batch-lookups` | With the next one, up to 240% of the memory limit, errors 1041 and an outage of 35 to 37 s | Passes, at 88% |
| `heavy-sorts` | The same | 94% and no error, but **a gap of 0.66 s** against 0.25 s |
| `heavy-large-transactions` | 115% of the limit | 74% and no error, but **a gap of 1.97 s** |
| `disk-no-compaction-space`, `stall-with-stale-routing` | Error 1197 or 1041 for an ordinary statement | Both pass |
| `leaf-large-refill`, `bulk-load-no-master` | Errors 1213 on other partitions | Both pass |
| `leaf-old-disk-forced` | The same | No such error, but **an outage of 16 s** during the repair of tables |
| `everything-kill-old-disk` | An outage of 11.6 s in one of two runs | Passes, with 1.3 s |

On the idle machine, commit 3107ea79 then ran each once, in one cluster. The three `heavy-*` scenarios failed, in the table's order, with gaps
of 0.33, 0.28 and 0.66 s, at 89, 98 and 80% of the memory limit and without errors. The others passed. `leaf-old-disk-forced` had an
outage of 6.9 s. The run took 18 minutes and about 25 GB of disk.

Commit a8c90c6f then ran the 90 scenarios of faults in 42 minutes on the idle machine. No write was lost in 5.5 million operations, and 17 scenarios passed.

- **71 failed only because replicas were dropped after the recovery,** which the checker had not reported before. Nearly all leaves dropped theirs at one moment, 2 to 4 s
  before a scenario's end, when the checker runs `CHECK REPLICAS`. In the one case that was sampled, its uncached reads kept 256 requests in the shared disk's queue for
  3.5 s, and flushes fell from about 2,400 to 40 per second. Those reads are [paced now](../../design/segment-copies.md#check-replicas), but this run has not been repeated. Whether they do that to a leaf with a disk of its own was not measured.
- **`leaf-old-disk-forced` had an outage of 68 s,** beside the tables of 77 earlier scenarios. It had 6.9 s in the run of ten scenarios.
- **`disk-stall` was aborted** by the timeout of a query after its history had been checked, probably `CHECK REPLICAS`. Replicas kept being dropped meanwhile.

In a new cluster, 5 of the 19 scenarios with statements of their own passed, without a lost write in 1.5 million operations. The other 14 dropped replicas in the
same way. In `auto-increment`, one read on another partition also got error 1213, "the transaction's snapshot is not available". No fix was tried for any of these.

**Causes.** The checker's clients rewrite 32 rows of one pair over a thousand times per second, and each write lengthens its
row. In a long scenario, they are the heaviest writers. That probably filled the [history of
snapshots](../fixed/limits/snapshot-history-memory.md), which now has a limit. It also stalls the row stores of that pair, where a memtable has 2 MiB:

- [Writes were refused instead of delayed](../fixed/limits/load-refuses-small-writes.md). The delays can now count as gaps.
- [Ingestions kept flushes waiting](../fixed/storage/ingestions-starve-flushes.md).
- [A primary overran a slower replica](../fixed/limits/writes-overrun-slow-replica.md).

The errors of `leaf-old-disk-forced` have the message of a [commit that loses its pair and its
aggregator](../fixed/recovery/forced-scenario-meets-locked-rows.md), which the scenario now declares.

**The outage of `everything-kill-old-disk` has no diagnosis,** and the logs of that run are gone. At this size, the scenario monitors a key of
the failed pair in only about a quarter of its runs. With such keys added, release 0.4.0 had outages of 0.9 to 1.1 s in six runs on 240 nodes, and
of 0.9 to 1.4 s in 11 of 12 runs on 32 nodes. The twelfth had 4.4 s, while nearly all leaves dropped their replicas at once, as after a stall of the shared disk. Over 1,200 simulated runs
on 7 to 72 nodes let the partner return 7 to 12 s after the others, around the master's start timeout. None had an outage of over 0.7 s.

**Test.** `test_heavy_client_disturbs_no_others` expects such gaps on 12 nodes. No test shows the outages.

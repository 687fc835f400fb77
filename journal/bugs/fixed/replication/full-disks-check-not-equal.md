# CHECK REPLICAS did not report equal copies, and a full disk caused an outage of 14.7 s

**Found by** the fault checker on overloaded machines: in 2 of 141 runs of `full-disks`, and for 1 to 4 partitions in each of
`restore-redundancy`, `rebalance` and `primary-key` on 240 nodes. One `disk-full` run also had an outage of 14.7 s, which
ended only when the leaf returned.

**Symptom.** The checker said "copies not equal" for any result but `equal`, and printed only the first row. Every row that
was kept says `single copy`, or that the copies had just changed. The others are lost, so those runs cannot be decided from
their own records. The experiments below, on the binaries of 0.3.0, reproduce both symptoms without a difference.

## The results of CHECK REPLICAS

| Experiment | Result |
|---|---|
| `disk-full` unchanged, 40 times, at a load average of 50 to 110 | All 3,840 comparisons `equal`; outages of 0.15 to 0.27 s |
| The three scenarios on 240 nodes, once, at a load average of about 50 | All 9,600 comparisons `equal` |
| The disk that both leaves of a pair share stalls for 2 s, 8 times | Each time, the next check had `single copy` for 2 to 6 of the pair's 32 partitions. All later checks were `equal`. No leaf was marked as down, and no event was recorded |

**Cause.** A primary drops a replica that has not acknowledged a record for 1.4 s. The master tolerates a stall of 5 s if
several leaves stall together. So a stall of a shared disk drops only the few partitions that have a write in flight, and
marks no leaf as down. That matches the reports: a few partitions, no false promotion, and even `primary-key`, which injects no
fault. The first guess, that copies were still moving after the rebalance, does not explain that scenario.

**Fix.** `CHECK REPLICAS` repeats the comparison of a partition whose copies change, or whose second copy is on a running leaf,
until no partition has got a result for 30 s. It never repeats after a read error, which a repair would hide. In the same
experiment, all checks after 8 of 8 stalls were `equal`. The aggregator also verifies that all checksums have one LSN.

After `different`, each leaf saves its copy in `shard-N/diverged/`, once for each partition and boot. The files together may take
half of the free space, because a full disk would stop both leaves at once. The fault checker
reports "copies differ", "single copy" and "copies not compared" separately, fails on each, and keeps the files. That wait would hide a
replica that is dropped after a scenario's recovery, so the checker also reports each such event `replica_dropped` as "single copy".

To see a real difference detected, RocksDB's `ldb` changed one byte of one row of a stopped leaf, and deleted a row of another
partition, among 30,000 rows. The checker reported exactly those two partitions. The saved files of the first differed in 9
bytes: that byte and the checksum of its batch.

## The outage

The scenario's leaf exits about a second after its disk fills, when it cannot save the cluster map.

| Experiment, three runs each | Outage |
|---|---|
| 0.3.0: the partner is frozen, and has been dropped when the leaf exits | 12.9 to 13.1 s. The failover completes only when the leaf returns |
| 0.3.0: the partner is frozen, but has caught up before the disk fills | 0.63 to 0.66 s |
| `disk-full-solo-leaf`, the first sequence as a scenario, with log witnesses | 0.72 to 0.97 s |

**Cause.** The first row has the signature of the report, whose length is that of the scenario's wait. It takes two faults:
after a short stall of its partner, the leaf had the only current copy when it exited, and 0.3.0 then had to wait for that
leaf. The original run's logs are lost, so the stall in it is inferred.

**Fix.** Witnesses now store the records of a solo leaf, so its partner takes over.

**Test.** `CopyCheckerTest`, `tests/faults/test_replica_checks.py`, and the scenario `disk-full-solo-leaf`, which fails on
0.3.0 with an outage of 12.4 s.

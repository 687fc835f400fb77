# The fault figures of release 0.3.0

The manual gave these figures until release 0.4.1 was measured.

Of that release's 106 scenarios, 105 pass on 6 aggregators and 6 leaves, without a lost write or a wrong answer in 2.1 million
operations. Each ran once on commit 36ab33d, in six clusters that shared one 32-core machine with other tests.
**`heavy-batch-lookups` fails,** with a gap of 0.28 s against a limit of 0.25 s.

On 40 aggregators, 200 leaves and 3,200 partitions, one run of all scenarios shows no lost write and no wrong answer in
5.3 million operations. It used commit 665a963, on a 32-core machine that other tests took to a load average of over
200. **Seven scenarios failed,** and were not repeated on an idle machine:

| Scenario | Failure |
|---|---|
| `leaf-old-disk-forced` | An outage of 14.4 s, against a limit of 10 s. The repair grows with the number of tables |
| `heavy-functions`, `heavy-large-rows` | An aggregator reached 102% and 105% of its memory limit |
| `leaf-large-refill` | 19 errors on other partitions, the first for overload |
| `restore-redundancy`, `rebalance`, `primary-key` | `CHECK REPLICAS` did not report `equal` for 1 to 4 partitions. The first of each had a single copy, or its copies had just changed. A [stall of the shared disk](../bugs/fixed/replication/full-disks-check-not-equal.md) reproduces that without a difference, and the check now waits for the second copy |

Other runs of that size had gaps over the limit of 0.25 s: 0.33 s in `heavy-batch-lookups` on an idle machine, and 0.26 s in
`heavy-sorts` and `heavy-locking-reads` on a busy one.

**The following was measured on commit fbb7d93,** with all of its 104 scenarios on clusters of that size.
Two such clusters took half of the scenarios each, with 5,000 statements/s of background load, on one 32-core AMD
EPYC virtual machine at a load average of up to 340. The `heavy-*` scenarios ran alone. Each scenario ran once, and
ranges are over a row's scenarios.

An outage is the longest time for which a client of one affected row completes no read, or no write.
A refusal is a statement that starts just after its aggregator has refused one on the same row.

| Fault | Outage, s | Target, s | Refusal p99, ms |
|---|---|---|---|
| None; this is the measurement's floor | 0.18 |  |  |
| A leaf is killed, and returns with its own, a stale, a damaged or an empty disk | 0.37-0.97 | 2 | 48-136 |
| A leaf with 537 MB of new rows is killed, and its replicas are rebuilt at 55 MB/s | 1.27 | 2 | 82 |
| A leaf freezes for 4 s, also with stale routing | 0.80-0.96 | 2 | 51-54 |
| A leaf is partitioned from the network in one or both directions, from its partner, or from all aggregators | 0.78-1.23 | 2 | 17-132 |
| A disk stalls, is full or fails | 0.32-0.95 | 2 | 12-35 |
| A leaf has a starved CPU or a slow disk, and is demoted after 2.5 to 4.3 s | 0.46-1.35 | 2 | 5-91 |
| Ten leaves freeze together | 1.25 | 2 | 57 |
| The master is killed during a promotion | 0.47-0.69 | 2 | 18-306 |
| The master freezes during a promotion | 1.62-2.01 | 2 | 33-48 |
| Leaves and the master fail during schema changes, backups, loads or transactions | 1.40-3.10 | 5 | 49-1,745 |
| A leaf is restarted gracefully | 0.79 |  |  |
| A pair dies, is partitioned from the network or loses power; from its return | 0.50-1.25 |  | 36-114 |
| A pair dies and only one leaf returns; from its return | 4.08 | 10 | 134 |
| All processes are killed; from the last launch | 0.59 |  | 105 |

| | Measured | Target |
|---|---|---|
| Longest wait for the locks of a killed aggregator | 0.32-0.41 s | 2 s |
| The same for a frozen or cut-off one | 1.40-1.57 s | 2 s |
| Slowest refusal of a schema change or rebalance without a master | 2-6 ms | At once |
| Return of the space of a dropped table of 2 GiB | 2.5 s | 60 s |

Refusals miss their target of 50 ms in many scenarios on this overloaded machine. While all nodes restart, single
statements have waited for up to 4.7 s before their answer. Runs of release 0.2.0 with real power loss, saturation
and an overloaded survivor are in the [independent check](independent-check.md); they have not been repeated.

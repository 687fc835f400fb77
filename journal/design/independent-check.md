# The independent check

The simulator and the cluster tests came from the authors of the protocols, and share their idea of
what can go wrong. `tests/faults` was written from the promises and the manual, before its author read any
of the protocols' code. It sees only MySQL replies, `twinleaf cluster status`
and crash reports in the logs.

## What is promised

| Source | Promise | Checked by |
|---|---|---|
| Promise 1 | An acknowledged write survives the loss of either leaf | `leaf-*`, `disk-*` |
| Promise 2 | A solo leaf's writes survive its crash; its stale partner is not promoted | `stale-partner-first`, `power-solo-leaf` |
| Promise 2 | The second copy returns, at 100 MB/s or more | Every scenario waits for it; `leaf-copy-rate`, `restore-redundancy` |
| Promise 3 | Read after write through any aggregator; no read of a rolled-back value | Every history |
| Promise 4 | A demoted primary answers nothing, even to aggregators with the old routing, and rejoins | `stall-with-stale-routing` |
| Promise 5 | Service within 10 s (target 2 s) after a kill, freeze, cut or disk stall | `outage_s` |
| Promise 5 | Refusals within 50 ms of suspicion; no error elsewhere; no unknown outcome | `refusal_*_ms`, the error check |
| Promise 5 | A lost pair fails only its own statements; a fan-out is never partial | `pair-*` |
| Promise 6 | For a minute without a master: statements, logins, aggregator restarts; changes refused at once; manual promotion; the old master returns as a child | `no-master`, `no-voter-majority` |
| Failure targets | The master dies during a promotion: service within 5 s | `promotion-master-*`, at five delays |
| Failure targets | A dead or frozen aggregator's locks are free within 2 s | `aggregator-*`, `master-*` |
| Failure targets | Old, empty, full, failing and damaged disks; power loss | `*-disk*`, `disk-*`, `leaf-damaged-log`, `power-*` |
| Failure targets | One-way and partial partitions; overlapping failovers | `leaf-drop-*`, `leaf-cut-*`, `cluster-split`, `ten-leaves-*`, `overlapping-faults` |
| Failure targets | No promotion in 30 minutes of saturation | One separate run, below |
| Failure targets | The cascade | Not here: `bench/cascade.py` |
| Failure targets | Wall-clock jumps; power loss of real machines | Not here |
| Transactions | Atomic across partitions; one snapshot per statement or REPEATABLE READ transaction; 1213 rolls back everything (the client sends `COMMIT` after it) | Every history |
| Operations | A graceful restart and a rebalance cause no client error; moves continue under a new master | `leaf-graceful-restart`, `rebalance*` |
| Operations | All nodes start in any order | `everything-kill` |
| Operations | A spare takes over; a planned `DETACH`; a forced election | Not here: `tests/cluster/operations/test_operations.py` |
| Control plane | Each rule of failure detection; no false promotion | `leaf-*`, `disk-stall`; the event log after each scenario |
| Replication | `CHECK REPLICAS` finds equal copies | After each scenario |
| Replication | A damaged row store is repaired | Not here: `tests/cluster/recovery/test_replication.py` |
| Schema changes | Online, through leaf and master failures; in effect everywhere on return; indexes match their tables | `schema-changes` |
| Backup | One snapshot with every earlier write, through failures | `backup` |
| Constraints | Unique keys hold across partitions; reference copies agree; `AUTO_INCREMENT` is unique and survives the loss of a pair | `reference-and-unique`, every history |
| Counters | Shared increments never oversell, refuse only when the stock is short, roll back, and are visible to their own transaction | `counters*` |
| Transactions | A one-round `INSERT` is atomic, also with a duplicate or a locked row; cached pages and one-round or divided scans give one current snapshot | `inserts-and-scans*` |
| Replication | A promotion that skips the lease allows no stale read | `leaf-reset*` |
| Loading files | A load job is atomic and complete in every index, through leaf and master failures | `bulk-load` |
| Backup | The same guarantee when all aggregators share the files and one of them fails | `backup-parallel` |
| Schema changes | A new primary, shard or foreign key causes no error. The check first accepted the deadlock that a new primary key can cause; it no longer does | `primary-key*`, `foreign-key*` |
| Constraints | Without a unique key, generated values are unique and above every acknowledged explicit one | `auto-increment` |
| SQL, clients, security, monitoring | Answers, drivers, privileges and metrics without faults | Not here: their own test suites |

## Method

**Lists, not registers.** Checking a register's history needs a search that is exponential in the
number of unknown outcomes. With a list of write ids in each row, the final value gives the one
possible order, and the check is a sort. A read is stored as its length and checksum.

**Aimed traffic.** One pair is 1% of the cluster, so uniform keys would put a few statements in
flight on the failing leaf. `EXPLAIN` gives each key's partition, and about two thirds of the
operations go to the pair under test. Rows that transfers lock are separate from the rows that
measure the outage, and mostly idle clients keep starting statements while the busy ones wait.

**Cuts.** A namespace per node would need addresses that `twinleaf cluster` cannot give. All nodes
share one namespace instead. Each runs with its port as its group id, which nftables copies to the
connection's mark, so any direction of any link can be dropped.

**Disks.** A leaf moves to an ext4 image. Freezing the file system stalls the disk while heartbeats
continue, and its shutdown request drops what was not synced.

## Does it detect anything?

Each check has a hand-made bad history in `test_checks.py`. The checker also ran against a build
with one safeguard switched off at a time, on 6 aggregators and 4 leaves:

| Switched off | Scenario | Found |
|---|---|---|
| Lease | `stall-with-stale-routing` | 1,565 stale reads, 598 answers from the demoted primary |
| Waiting for the replica | `leaf-cut-from-partner` | 201 lost writes, 209 reads of rolled-back values |
| Restart verification | `leaf-old-disk-alone`, `solo-leaf-old-disk` | 798 and 2,352 lost writes |
| Outcome lookup | `leaf-freeze`, `leaf-drop-outgoing` | A duplicate write, a partial transfer |
| Waiting for prepared rows | `no-fault` | An inconsistent total |
| The replica's epoch check; the timestamp ceiling | Two scenarios each | Nothing. Only the simulator shows that these are needed |

This exposed a weak scenario. The first old disk was copied after a kill, so it had an old epoch and
was refused even without the verification. It is now copied during a freeze too short for a failover.

## Findings

No history of the product had a lost, duplicated, partial or stale write or read. These did break
a promise or the manual:

| Finding | Cause | Now |
|---|---|---|
| A leaf that was cut from all aggregators, but not from its partner, was never failed over: 13.5 s, until the cut ended | The partner's probe vetoed the rules for silent nodes, and the rule about most aggregators applied only to leaves that reach the master | Fixed; `leaf-cut-from-aggregators` is in `make test`, and the simulator has the case |
| Graceful restarts and rebalancing gave error 1213 to reads of several partitions | Snapshots did not follow a move, and the leaf exited while it held some | Fixed; `leaf-graceful-restart`, `rebalance` |
| A column that an acknowledged `ALTER TABLE` had added was unknown (1054) on another aggregator | The master froze just afterwards, and the failure to fetch the catalog was ignored | Error 1213 until the catalog arrives; `schema-changes`, `missed-schema-change` |
| `CREATE TABLE` got error 1290 just after `AGGREGATOR SET AS MASTER` had returned | The request went to the former master and was not sent again | Fixed; `master-old-disk` |

One case is safe but needs an operator. Both leaves die at once, the master notices one first and
drops its copies, and the other returns with an old disk. The dropped leaf has every acknowledged
write, but nothing knows that, so the partitions refuse service until `DETACH LEAF ... FORCE`.
`leaf-old-disk-forced` produces this order, and checks that the command loses nothing.

After the last of these fixes, all scenarios ran again on 240 nodes without a violation;
`docs/guarantees.md` has the figures. Two targets were not met in every run, on a machine with a
load average of 40 to 110:

- A refusal usually takes 30 to 45 ms at p99, so any scheduling delay takes it past 50 ms.
- Filling an empty leaf ran at 73, 130 and 112 MB/s in three runs.

The saturation run was `twinleaf-bench marketplace run --scale 10 --connections 512 --duration 1800`
on 3 aggregators and one pair with one thread per node: 76 million statements, no promotion, no error,
and `verify` passed. The leaves' CPU was not recorded. Checkouts queued for up to 36 s, so locks may
have been the limit.

## Mistakes of the checker

- It took error 1412 in a REPEATABLE READ transaction for unexpected. The manual documents it; it is
  accepted only for such transactions during schema changes.
- The stall scenario sometimes left three of five voters on the stalled leaf's side, so no promotion
  was possible, and it reported a 16 s outage. At most one voter is now among the stale aggregators.
- After killing everything, it counted the outage from the first launch. Launching 240 processes
  took 10 of those 11.6 s on the saturated machine. It now counts from the last launch.
- The refusal latency first covered everything between an aggregator's first and last refusal. With
  two outages in one scenario, that included writes in flight at the second fault. It now covers
  statements that start within 0.5 s after a refusal on the same row and aggregator.
- It expected a solo leaf to recover after running from an old disk and then from its current one.
  One partition had no write in between, so it rightly served from the old disk, and the current disk
  then lacked those writes. The scenario now writes to every partition after it copies the disk.

A second reading of these corrections found that two other checks became less strict:

- `leaf-old-disk-alone` now runs `DETACH LEAF ... FORCE` if partitions stay unavailable, and counts the
  outage from that command. It still checks that nothing is lost, but no longer that the pair
  recovers by itself. The product was not changed, and needs an operator in that case.
- The check that a schema change is visible everywhere now accepts error 1213 for up to 10 s. Before,
  it accepted no error. It still fails on an unknown name or a missing value.

Both checks are strict again, after changes to the product that `failover-time.md` describes. The
order that needed the operator is now `leaf-old-disk-partner-first`, which must recover by itself.
`leaf-old-disk-forced` lets the leaf outlive its partner, and fails unless an operator is needed.

## The second check, for release 0.2.0

Thirteen scenarios were added for what this release changed, again from the manual and by someone
who wrote none of the product. The existing ones keep their workload, limits and seeds.

**A ledger beside the lists.** A row with a list of write ids can never be a shared counter, so
counters need another check. Each order changes an item's stock and inserts an entry with the same
amount, so stock and entries sum to 0 in every snapshot. The acknowledged and the started orders
bound the stock at any time, which exposes overselling, a wrong refusal and a stale read. Postings of
four entries that sum to 0 go between 264,000 initial entries, under scans.

**Resets, not drops.** A promotion skips the lease only if the old primary is down in the map while
its lease still runs. Dropped packets cannot cause that, because suspecting a silent leaf takes as
long as the lease. `leaf-reset*` answer a living leaf's packets with TCP resets, so that it looks
dead at once, and leave one aggregator connected to it.

| Switched off | Scenario | Found |
|---|---|---|
| Waiting until every aggregator has the promotion's map | `leaf-reset-with-stale-routing` | 282 stale reads |
| Counting other transactions' undecided increments | `counters` | 465 operations during a negative stock |
| Waiting for prepared rows | `inserts-and-scans` | 66 inconsistent scans |
| Waiting for other aggregators' `AUTO_INCREMENT` leases | `auto-increment` | 6 values below an acknowledged explicit one |

The first version of `counters` passed with its safeguard off. Orders that read their own stock
differed from the others only by a table alias, so they had the same program, and their reads ended
the sharing for all. They now have a further condition, and the scenario first proves that three
open transactions can subtract from one row.

### Tests that the failover changes had touched

| Test | Compared with its first version | Now |
|---|---|---|
| `leaf-old-disk-alone` | The same steps and no operator command. It also writes to every partition | Unchanged |
| A schema change is visible everywhere | Accepts no error again, but accepted an empty value | Refuses that too |
| `CopyCheckerTest.FrozenLeafEndsTheWait` | Accepted any result for one partition, even "equal" | Every result is pinned |
| `PartitionRulesTest` | Had lost the assertion of when the failed primary leaves the in-sync set | Asserts it at each step |

### Findings of the second check

| Finding | Cause | Now |
|---|---|---|
| In `leaf-kill`, a transfer on two healthy pairs got error 1213 | It had taken over a row's lock from a committing transaction that had a participant on the killed leaf, and that one's abort ended both. The manual said so, but promise 5 does not allow it | Fixed. The statement had already run without the other's changes too, so those writes take effect; `EarlyLockReleaseTest` |
| A read of several partitions returned half of a transaction, in 2 of 800 seeds of `RandomFaultTest`. Release 0.1.0 has the same code | A primary that had not heard of its replacement asked the anchor about a prepared branch. The transaction had committed and its outcomes were deleted, so the answer was "aborted", and a reader that waited for the branch skipped its rows | Fixed. Such an abort needs a committed record first; `FailureTest.ReplacedPrimaryDoesNotHideACommittedTransactionFromItsReader` |
| In `overlapping-faults` on 6 leaves, inserts on the healthy pair got error 1213 while the two others were down | An `AUTO_INCREMENT` column without a unique key now needs four of its eight allocators, so that it cannot repeat an explicit value | Not fixed; a documented exception to promise 5. The check is unchanged, and fails on that small cluster |
| In `rebalance-with-faults`, a cluster command got error 1180, which the manual did not mention | The master stepped down while it held the request. Only schema changes were sent again | Fixed, except with `FORCE`; `test_operations.py` |
| In `disk-full`, a leaf aborted instead of exiting with the cause | RocksDB 7.8's file logger fails an assertion when it writes again after an error | Fixed. RocksDB's messages go to the node's log; `RowStoreTest.CheckpointFailsWithAnErrorIfNoFileCanGrow` |
| In one of three runs of `bulk-load` on 240 nodes, a leaf without an injected fault was failed over for 0.56 s, and two statements got error 1213 | It reported a stall of 700 ms, at a load average of 277 on 32 cores. The reason is unknown | Not fixed |

The second one turned up only because the first fix was tested with 200 seeds instead of the usual
30. The first guess was the new order of increments' commit records; a trace showed an aborted write
set in both seeds instead. No history of real processes had it.

The guess about the stall was a priority inversion: a load's low-priority thread starts a RocksDB
flush, which holds up the loop's writes. With 12 busy processes on each of a pair's cores, the slowest
write during repeated loads took 244 ms, so this did not reproduce it, and the code is unchanged.

### Runs on 240 nodes

| Commit | Scenarios | Result |
|---|---|---|
| 8d5a48f | The 56 earlier ones and 4 new ones | Error 1180 in `rebalance-with-faults` |
| 95bf824 | The 13 new ones | The stalled leaf in `bulk-load` |
| 83f7f71 | All 69 | No violation in a history; the abort in `disk-full` |
| 9f4f7be | All 69 | No violation in 68 histories; a crash in `rebalance-with-faults` |

**That crash is open.** The leaf had been killed, restarted and removed, had just deleted its copies,
and was added again. Within 1 s, while partitions moved back to it, RocksDB 7.8 failed the assertion
`!FilesRangeOverlapWithCompaction(...)` in `CompactionPicker::RegisterCompaction`. Its partitions failed
over in 0.45 s; the scenario ended there, so its history was not checked. The scenario had not crashed
in the two earlier runs or on a small cluster. The suspects, both untested, are the ingestion of a
snapshot beside a compaction of the deleted copies' range tombstones, and this release's SST
partitioner. A RocksDB without assertions would run the overlapping compactions instead.

## The figures of release 0.2.0

One run of all 69 scenarios at commit 9f4f7be: 3.2 million operations. The histories of 68 had no
violation. **In `rebalance-with-faults` a leaf crashed**, so that history was not checked: RocksDB
failed an assertion about overlapping compactions while the leaf dropped and received partitions. The
partitions failed over in 0.45 s. See [the fix](storage-recovery.md).

The cluster had 40 aggregators, 200 leaves and 3,200 partitions, with 5,000 statements/s of background
load. Two such clusters took half of the scenarios each, on one 32-core AMD EPYC virtual machine, at
a load average of 70 to 340. Ranges are over a row's scenarios.

An outage is the longest time for which a client of one affected row completes no read, or no write.
A refusal is a statement that starts just after its aggregator has refused one on the same row.

| Fault | Outage, s | Target, s | Refusal p99, ms |
|---|---|---|---|
| None; this is the measurement's floor | 0.17 |  |  |
| A leaf is killed, and returns with its own, an old, a damaged or an empty disk | 0.24-0.34 | 2 | 25-54 |
| A leaf with 537 MB of new rows is killed and refilled | 3.20 | 2 | 33 |
| A leaf freezes for 4 s, also with stale routing | 0.71 | 2 | 14-29 |
| A leaf is cut off in one or both directions, or its links are reset | 0.68-1.10 | 2 | 12-139 |
| A leaf is cut from its partner | 1.14 | 2 | 84 |
| A leaf is cut from all aggregators | 0.91 | 2 | 25 |
| A disk stalls | 1.01 | 2 |  |
| A disk is full or fails | 0.29-0.31 | 2 | 9-18 |
| 10 to 25 leaves die or freeze together | 0.47-0.77 | 2 | 47-94 |
| The master is killed during a promotion | 0.65-0.75 | 5 | 67-115 |
| The master freezes during a promotion | 2.09-2.14 | 5 | 28-53 |
| Leaves and the master fail during schema changes, backups, loads, or counter and insert transactions | 1.61-2.66 | 5 | 49-789 |
| A graceful restart or a rebalance | 0.48-0.57 |  |  |
| A pair dies, freezes, is cut off or loses power; from its return | 0.30-2.43 |  | 16-159 |
| All processes are killed; from the last launch | 0.38 |  | 104 |

| | Measured | Target |
|---|---|---|
| Longest wait for the locks of a killed aggregator | 0.24-0.26 s | 2 s |
| The same for a frozen or cut-off one | 1.53-1.56 s | 2 s |
| Slowest refusal of a schema change or rebalance without a master | 12-50 ms | At once |
| Filling an empty leaf with 537 MB, from its launch | 138 MB/s; 75 and 105 in two earlier runs | 100 MB/s |

Refusals miss their target of 50 ms in many scenarios on this overloaded machine. While both leaves of
a pair are down or restarting, single statements have waited for up to 5.4 s before their answer. The
leaf with 537 MB of new rows misses the 2 s; earlier runs had 1.1 and 3.6 s. In one earlier run of
`bulk-load`, a leaf without an injected fault stalled for 0.7 s and was failed over.

| Other evidence | Result |
|---|---|
| Simulator, seeds 400,001 to 424,000, and 48,000 seeds of `RandomFaultTest`, at commit 95bf824 | No failure |
| 40 aggregators and 200 leaves on separate machines at 300,000 statements/s, at commit 95bf824: power loss of one leaf machine, then of all 40 | No violation in 450,000 ledger entries, no unknown outcome, all copies equal |
| 4 aggregators and 20 leaves on nine machines at 30,000 statements/s, at the earlier commit bd94531: power loss of one leaf machine, of all leaf machines and of everything; a two-way and a one-way partition | No violation in 170,250 ledger entries, no unknown outcome, all copies equal |
| 30 minutes of a closed loop with 2,000 connections on 40 aggregators and 200 leaves that share 8 cores, 34 million statements, at commit ee4645e | No promotion and no error |
| The survivor of a pair, offered 160% of one leaf's capacity by clients that retry at once (`python3 -m bench.cascade`, three runs) | In one run it served 100% of that capacity, with a p99 of 49 ms for admitted reads, 25 MiB more memory and no false failover. The other two gave no figures: their `verify`, just after the load, was refused as overload (1213) |

## The check of release 0.4.1

Three independent model-run tests examined commit 36e4066a, and eight more attacked the fixes that followed.

| Part | Work | Result |
|---|---|---|
| Client histories | 85,000 transactions with 51 zone faults and 40 full disks; 190 rounds of schema jobs with 81 forced recoveries | 8 bugs, all outside those histories |
| Drivers | 121,657 batches under `--require-tls` through 52 node faults; 15,000 prepared executions compared with MySQL | 6 bugs |
| Operator's tools | Rolling upgrades from the 0.4.0 binary; 68 promotions; 30 restores to a moment | 8 bugs |
| The fixes | Their code, and runs beside nodes of 0.4.0 | About 20 regressions and gaps, most of which were repaired |

Those repairs were not attacked again. On commit 93f1f9cf, a rolling upgrade from the 0.4.0 binary with a rollback had no violation.

The simulator settled two leads. `FORCE` did [skip a leaf under removal](../bugs/fixed/recovery/force-skips-leaf-under-removal.md). The
repair of a reference table does not miss a prepared transaction, because its scan waits like any read
(`ReferenceRepairTest.WaitsForAWriteThatIsPreparedInItsSource`).

These leads come from reading the code, or were seen once, and have not been reproduced:

- A new master among nodes of 0.4.0 has no confirmed time, so it does not purge the binary log.
- `CHECK REPLICAS` once gave no answer for 60 s after a zone was partitioned.
- On RocksDB, a leaf once had not taken its primaries back 40 s after a kill.
- While other programs saturated the disk, leaves with 128 MiB refused a few writes as overloaded, once in `heavy-sorts` and once in
  `test_log_of_moved_partitions_survives_a_restart`. The inserts of that test then had no error in six runs, on this release as on 0.4.0.

### The second check of release 0.4.1

Three independent model-run tests examined commit ed120bd6, and eight more attacked the fixes that followed.

| Part | Work | Result |
|---|---|---|
| Client histories | 144,000 transactions with 725 faults, among them one-way partitions, clock steps and mixed releases | 5 bugs |
| Privileges and TLS | One hour: 54,004 logins and reads under 127 faults, and 130 statements compared with MySQL | 18 bugs |
| Operator's tools and connectors | Upgrades with MySQL at both ends, the data of four earlier releases, 185 restores, and a transaction of 4.36 GB | 8 bugs |
| The fixes | Their code, and runs beside nodes of 0.4.0 | About 30 regressions and gaps, most of which were repaired |

Those repairs were not attacked again. Of the leads above, the first and the third were reproduced and fixed, and the second was refuted.

### The third check of release 0.4.1

Three independent model-run tests examined commit cc94f8ba, and six more attacked the fixes that followed.

| Part | Work | Result |
|---|---|---|
| Client histories | 301 spilled commits and about 145,000 checked reads under about 120 faults, 58 power cuts during salvages, and about 130 schema jobs | 7 bugs, six of them in `FORCE` |
| Backups, the archive and standbys | About 2,700 faults of S3, 97 restores of moments, and 589 dumps | 10 bugs |
| Clients and SQL | About 220,000 statements compared with MySQL, and about 400 comparisons of replicas and channels | 5 bugs |
| The fixes | Their code, and runs beside nodes of 0.4.0 | At least 17 regressions, all but one of which were repaired |

The machine was overloaded, so these tests say nothing about time limits. The repairs were not attacked again.

### The fourth check of release 0.4.1

Three independent model-run tests examined commit ce19ebfa, and six more attacked earlier fixes and those that followed.

| Part | Work | Result |
|---|---|---|
| Client histories | 112,000 statements and 2,200 snapshots against an exact model, under 124 faults; 57 rounds of `FORCE` | 5 bugs, all on nearly full disks |
| Drivers and connectors | 64,700 transactions of four drivers under 25 faults; 45,000 queries around changes of daylight saving time | 7 bugs, three of them regressions |
| Operator's tools | The README and the package; 8 rolling upgrades from the 0.4.0 binary; 3.1 million rows that four releases wrote | 5 bugs |
| The fixes | Their code, and runs beside nodes of 0.4.0 | At least 8 regressions, one of which could lose rows. Two small ones are open |

No test found a lost acknowledged write on that commit. The machine was overloaded, so these tests say nothing about time limits.

These leads have not been examined:

- The check of the archive's log objects only warns about an aborted transfer, which is how MinIO reports a damaged object.
- On full disks, a RocksDB leaf once reached 0 MiB free without exiting, and an LSM leaf seemed to stay without replicas.
- The timer of the warning of `REMOVE LEAF` restarts with each change of a partition. One such command gave no warning for 100 s.

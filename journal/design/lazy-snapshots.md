# REPEATABLE READ without pinning every leaf

## Problem

A transaction does not say which partitions it will read, so its snapshot pinned all of them. With one
point read it took 8 to 12 ms on 200 leaves, against 0.5 ms under READ COMMITTED.

## Options

| Option | Verdict |
|---|---|
| Share one round of pins among concurrent transactions | On paper: fewer messages, but the same latency |
| Undo records | On paper: every write would read and copy its old values, also those of index entries |
| **Keep row store snapshots and the write sets since** | Chosen. A read already is a row store snapshot plus write sets, and a write only frees its set later |
| Let long transactions extend the history by a broadcast | On paper: it does not solve the uncertainty below, which grows with age |

A partition starts a segment every second or 32 write sets, and keeps 5 s. A leaf does so only once it
has seen such a transaction. A leaf that has handed a partition over keeps its history too.

The hard part is the read-after-write promise without a bound on clock skew. A version above the
snapshot's timestamp may have been acknowledged before the snapshot began, by a leaf with a fast clock.
So each call carries the snapshot's age, and the leaf hides only versions that became durable within the
last nine tenths of that age; the tenth is the drift that leases allow too. Any other later version
fails the read. A first read just takes a new timestamp; a later one gets error 1213.

For a long transaction that scans a busy table, that failure is nearly certain, and a retry would fail
again. So lazy snapshots cannot replace pinned ones. The first read's plan remembers whether its
transactions were short, and a failure makes the next 256 pin. Small clusters always pin, which costs
1.4 times READ COMMITTED on 4 leaves.

Not built: validating the earlier reads and advancing the timestamp, instead of failing.

## Measured

`python3 -m bench.cluster_size`, one PyMySQL client; 40 aggregators and 200 leaves on one 8-core AMD EPYC
virtual machine. Medians in ms, as the range of three runs.

| Transaction | Rows | READ COMMITTED | REPEATABLE READ | Error 1213 |
|---|---|---|---|---|
| One read, pinned | 20 | | 7.9-10.0 | |
| One read | 20 | 0.45-0.48 | 0.41-0.56 | 0 |
| One read | 10,000, in idle partitions | 0.52-0.57 | 0.88-1.07 | 0 |
| One read | 2, with two writers | 0.45-0.86 | 0.68-1.09 | 0 |
| Two reads | 200, with two writers | 0.84-1.17 | 0.83-1.13 | 0 of 5,670 |
| Two reads | 2, with two writers | 0.86-1.24 | 0.83-2.69 | 2 of 3,188 |
| Two reads 20 ms apart (one run) | 10,000, with two writers | | 22.8 | 0 of 1,074 |
| The same | 200, with two writers | | 30.9 | 3 of 832 |

Two misses of the target of 1.5 times READ COMMITTED. An idle partition must first log a
[ceiling](commit-order.md), which doubles the time. And a transaction that reads a busy row some
milliseconds after its first read fails so often that it pins nearly always, as in the last row.

## Other statements that grow with the cluster

The same command and machine, with 10,000 rows. None of these has been improved.

| Statement, ms | 4 leaves | 200 leaves | Likely cause (not profiled) |
|---|---|---|---|
| Lookup by a global index | 0.35-0.39 | 0.81-1.01 | The ceilings of idle partitions; 0.26-0.36 on busy ones |
| Lookup by a local index | 0.27-0.33 | 6.3-6.7 | One request for each leaf |
| Update of one row by a local index | 1.3-1.5 | 32-38 | Every partition holds a lock and takes part in the commit |
| Update of one reference row | 1.4-1.6 | 30-38 | A copy in every partition |
| `CREATE` and `DROP TABLE` | 11-12 | 337-355 | Every partition logs each step |

## Removed

They gave wrong answers under clock skew: see [the bug](../bugs/fixed/transactions/lazy-snapshot-with-clock-skew.md).
The [cluster clock](cluster-clock.md) later made such snapshots correct.

# SQL in the simulator

## Problem

An outside check of 0.2.0 found orphaned rows, rows counted twice under REPEATABLE READ, broken locking
patterns and a shifted `TIMESTAMP`. None needed a fault, and 200,000 simulator seeds had missed all of
them. The simulator ran key-value programs and no SQL. The SQL tests ran on `MemoryDataClient`, a second
implementation of the data layer whose locks failed at once instead of waiting. Each half was tested
against a fake of the other, and the faults lay in how they met.

## Options

| Option | Outcome |
|---|---|
| Make the fake's locks wait | Rejected on paper. It would need range locks, escrow counters and snapshots too, and would test only itself |
| More tests on real processes | They exist, but an interleaving of microseconds is rare there and cannot be repeated |
| The real aggregator and engine in the simulator, assembled by the server's own code | Chosen. The fake is deleted |

We expected two obstacles, and met neither. The SQL libraries were deterministic as they stood: two
processes give the same log of statements, answers and times. And the tests stayed quick. The answer
scripts take 0.2 s on a simulated cluster. The schema change test went from 6 s to 12 s, on a machine
that was busy.

Two unit tests had relied on calls that take no time. One now bounds each statement's time below that
of a lease wait. The other gives each concurrent step its own view of the lost partitions.

## Workloads

A transaction takes a few milliseconds and a run lasts about 40 s, most of it waiting for faults to end.
Clients with independent think times would rarely conflict, and clients without any would make a seed
slow. So all clients start their transactions together, every 300 ms. A run has about 1,000 transactions.

Schema changes, backups and `KILL` are not workloads of their own. Each application lists `ALTER`
statements that change none of its answers, and its invariants also apply to a restored copy. So all of
them combine with every application.

The table shows the applications on the transaction engine of 0.2.0, with seeds 1 to 40. The seeds belong
to that code: any change of the product or the workload changes a seed's run.

| Application | Fault | Failing seeds | First seeds |
|---|---|---|---|
| `foreign-keys` | Orphans | 6 | 1, 3, 4 |
| `indexes` | An index differs from its table in a transaction | 27 | 1, 2, 3 |
| `locking` | Double bookings, write skew, missed rows | 40 | 1, 2, 3 |
| `bank` with `ALTER` | A value shifted by a writer's time zone | 13 | 2, 9, 13 |
| `bank` without it | None expected | 0 | |
| `registers` | Two reads order two commits differently | 0 of 200 | |

The last row is a miss. That fault is left to the order workload of the transaction tests.

## What it found afterwards

- A new restore step kept one object across its retries, and that object remembers unavailable
  partitions. A restore that met a failover therefore never ended. Three of the first 500 seeds showed it;
  the tests on real processes, which kill a leaf during a restore, had passed.
- A transaction that wrote just after a load's commit waited for the load's rows, while the fence that
  ingests them waited for that transaction. The table was blocked until the lock wait timeout, with no
  fault involved. The ingestion now waits for no transaction of the load's own table version.

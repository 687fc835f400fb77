# Concurrent increments

## Problem

A checkout held its item's lock through three more statements and the commit. So one hot item allowed
about 700 checkouts a second, 1.2 times MariaDB's, on one core. On separate machines a checkout takes
50 ms or more, which allows 20 a second, and at the target rate the hottest item gets 500.

## Options

| Option | Verdict |
|---|---|
| Hand the lock over during the commit | Built, and kept for other rows ([lock scheduling](lock-scheduling.md)). The client's round trips remain under the lock |
| Reserve the amount at the statement, and lock the row only for the commit | Not built. The rate stays at one commit at a time, and two such transactions can deadlock in their parallel prepares |
| Chain prepared row images, with commit dependencies | Not built. Each vote waits for the previous outcome, and "committed once all prepares are durable" no longer holds |
| Escrow: a lock mode that is compatible with itself, and operands instead of images | Chosen |

The leaf admits an increment if every holder's bounds hold whichever of them commit, in any order. The
bounds come from the `WHERE` clause, the `CHECK` constraints and the column's type. Checking only the
newcomer's bounds was the first idea. It is correct in arrival order, but the commits have another order.

Commits are logged in the order of their decisions, which is not that of their timestamps, so a
snapshot cannot use row images. It adds the operands that it sees to the pinned row. The commit record
has the resulting row, which leaves replicas, catch-up and the row store unchanged.

## Less waiting can be observed

Applications use `UPDATE t SET version = version + 1` as a mutex, or read the counter afterwards to get a
unique number. Sharing the row would break both. So before any later statement that could read without a
lock, the coordinator makes the lock exclusive. Two transactions that do this on one row deadlock, where
MySQL would queue them. That is why a statement shares rows only after a history without such reads.

Two differences remain. A transaction that departs from its statement's history can get error 1213. And
two reads that run concurrently with two commits can each see a different one of them.

## Results

Checkouts of one item, 64 connections, in statements/s and server CPU per statement. One build with each
mechanism switched off in turn; one aggregator and one pair on 8 cores; three alternating 2 s runs, on a
machine whose other cores and disk were in use.

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Exclusive lock | 2,185; 746 µs | 2,138; 440 µs | 2,202; 415 µs |
| Handover | 3,540; 357 µs | 3,722; 339 µs | 3,255; 350 µs |
| Increments | 73,565; 70 µs | 73,932; 75 µs | 36,208; 102 µs |

## What went wrong

The first version collapsed on 40 aggregators and 200 leaves, where a checkout took 60 to 200 ms: the
checkout p99 was 10 s, and at a higher rate one leaf stayed at full CPU and stopped answering. It had
three flaws, which were found by reading the code and fixed together.

- Each of 80 aggregator threads learned by itself, over 64 commits. Until then it asked for exclusive
  locks, and each of those waited for all sharers and then excluded them, which is worse than no sharing.
  Now the leaf thread learns, from 8 commits through any aggregator, and transactions that already wait
  switch within 128 ms.
- Admission visited every holder. The lock now keeps sums and bounds for each field.
- A waiter sent a deadlock probe to every holder. It now probes the oldest 8, and two holders that both
  wait for their own lock are resolved without a probe.

A row whose queue has had over 512 waiters for a second also refuses further ones, so that it cannot take
all connections. Afterwards 5,000 connections on one item reached 67,000 statements/s on one machine, with
the item's leaf at about one core (one run).

## A sale that sells out

A decrement that could not be admitted took the exclusive lock, and kept it until its client rolled back. So
buyers of a sold-out item were served at one per round trip, and the rest got error 1213.

The bounds of the `WHERE` clause are now separate from those of checks and types. If the row is outside them
whichever increments commit, the update answers "no row" and keeps no lock. That does not depend on the
statement's history, which only commits can train. For the last units, using the exclusive lock as a barrier
was rejected: it stops all other buyers, and after aborts it sells the rest one commit at a time. An uncertain
update instead waits for the latest holder without a place in the queue, and looks again.

`twinleaf-bench marketplace run --mix sale`, in which half of the checkouts find no stock. One aggregator and
one pair on 8 cores, three alternating runs; a proxy added about 14 ms to the clients' round trip.

| Load | Before | After |
|---|---|---|
| 2,000 checkouts/s for 5 s, with the delay | About 250 sold, 800 sold out, 9,040 errors | About 4,970 sold, 5,100 sold out, no errors |
| 256 connections in a closed loop, no delay: answers per second | 820 to 1,520 | 8,000 to 8,640 |
| The same with `--mix hot-item` | 7,200 to 8,030 | 7,350 to 8,100 |

With the delay, the checkout p99 was still 1.0 to 1.2 s. Each run began with an untrained history, which is
the likely cause; it was not measured separately.

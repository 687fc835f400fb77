# Group commit and short poll intervals

## Problem

With 512 connections at 100,000 statements/s, a connection sends a command every 5 ms. That allows a
[poll interval](poll-interval.md) of 250 µs, below the minimum of 400, so there was none, and no group
commit window either. A leaf without its replica then spent 15 of its 25 µs for each statement in the
kernel, and synced back to back, each time with a round trip to its witness.

## The signal

The allowed delay times the request rate is, by Little's law, the number of requests that may be held
back at any time. That number decides everything here:

| If it is | Then |
|---|---|
| At least 3.5 | An interval from 150 µs on is used |
| At least 5, which takes 100 active connections | The delay may double, until a poll collects 16 requests |
| N | A sync waits for 2N records, at most for six delays or 3 ms |

## Measurements

These are from the unreleased commit f09a982, with its own row store. [The port](#the-port) has later ones.

8-core AMD EPYC virtual machine, with the servers on 6 cores and the clients on 2. The marketplace at
`--scale 4` and a fixed rate, for 6 or 7 s; the variants in turn, three times; `verify` after each run.
Medians, with ranges.

**One aggregator, one leaf down, 2 threads each, 42,000 statements/s on 210 connections**

| Variant | All µs | Leaf µs | Read p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|---|
| Before | 70 (69-72) | 29.3 (29.3-29.8) | 4.5 / 40 | 4.0 / 41 |
| Intervals of 250 µs, and the window | 59 (56-60) | 23.3 (22.7-23.6) | 1.5 / 5.2 | 3.8 / 11.2 |
| And replies without a fiber | 57 (56-58) | 22.1 (21.4-23.0) | 1.4 / 8.0 | 3.4 / 12.2 |
| **And twice the delay** | **52 (51-54)** | 18.7 (18.5-19.6) | 2.1 / 5.5 | 4.7 / 11.2 |

Each by itself, in two runs at 55,000/s: the window took 65 µs to 63.5, and the intervals to 58.

A leaf without a replica has no second window to pay for. It rounds its window up to a power of two, at
most 4.2 ms, and ends it on a grid that all its shards share. With 3 shards that saved 29% of the
machine's disk writes, and took the witness from 2.8 to 2.2 µs. The leaf's own time did not change, and
the write p99 rose from 9.8 to 11.7 ms.

**One aggregator and 4 leaves at the real load per leaf: 23,000/s on 770 connections**

| Variant | All µs | Leaf µs | Read p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|---|
| Leaves poll every 1 ms and sync every 2 (with RocksDB) | 84 (79-85) | 46 (43-46) | 2.9 / 6.2 | 5.4 / 10.6 |
| They poll and sync every 2 ms | 73 (69-80) | 38 (35-42) | 3.4 / 5.7 | 7.0 / 11.7 |
| **They poll every 2 ms and sync every 4** | **72 (66-73)** | 36 (32-37) | 3.4 / 5.8 | 7.6 / 13.4 |

The first step includes the new row store and other changes. Submitting one sync takes 110 to 150 µs
there, and was 18% of a leaf's samples in the second variant. In the last one, records still leave for
the replica at every poll; otherwise a commit would wait for two windows in a row. Aggregators stay at
1 ms, because a statement passes them twice.

## What went wrong

- **The first version slowed closed loops of writes.** With 512 connections on one pair (8 of 32 cores),
  `oltp_update_non_index` fell from 93k/s (84-96k) to 81k (76-86k). A commit passes about five polls, and a
  read three. The time that a client waits for replies now counts half, so such a loop stays below the
  thresholds. That workload was not measured again.
- **A closed loop gains nothing.** Its threads never sleep. With 512 connections the cached marketplace
  runs at 202k/s (197-208k) against 206k (196-211k) for 0.2.0, and with one leaf down at 215k (209-222k)
  against 262k (262-277k). In one profile of the latter on a shared machine, both shards were over 90% busy,
  at 7.6 µs against 7.1; the witness took 0.4 µs, and the SQL threads 18.2 against 17.6.
- **A longer window alone** gave leaves that poll every 1 ms only 6% (45.5 to 42.8 µs at 3 ms). Their
  wake-ups cost more than their syncs.

## Limits

A transaction holds its locks through the window. So on a busy cluster, transactions that queue for one
row commit less often, unless the row is a counter.

## The port

Since f09a982, a solo leaf also stores its records on witnesses. They leave when the log's write starts, so the window batches them
too. Replies without a fiber and the half weight of a client's waiting time were not ported. Halving every allowed delay, which
approximates that weight in a closed loop, ended the group commit there (witnesses 2.2-2.9 µs instead of 1.0-1.8) and changed the rate
within the noise. Closed loops of writes on a healthy pair were not measured again.

Each piece was switched on a running cluster: 44 million rows, 512 MiB, one leaf down, 8 of 32 cores, 512 connections, three runs
of 3 s (1 s for the hot mixes). The host was noisy, and only the witnesses' share changed by more than the ranges.

| Variant | All µs at 90k/s | Witness µs | Closed loop | Hot row | Hot item |
|---|---|---|---|---|---|
| Neither | 86 (84-87) | 2.6 (2.5-3.0) | 92k (74-94k) | 65k (43-78k) | 85k (51-86k) |
| Short intervals | 87 (84-95) | 2.6 (2.4-2.7) | 90k (77-97k) | 72k (40-89k) | 72k (47-85k) |
| Group commit | 83 (80-85) | 1.3 (1.2-1.3) | 97k (72-101k) | | |
| Both | 83 (77-96) | 1.3 (1.2-1.6) | | | |
| Both, and f09a982's prefetching of connections | 85 (85-91) | 1.4 | | | |
| Both, and its prefetching of fiber stacks | 88 (79-94) | 1.5 | | | |
| All four | 94 (91-115) | 1.6 | 90k (72-104k) | 59k (54-75k) | 74k (61-88k) |

The hot mixes ran with halved delays. Prefetching showed no gain, and was left out. Choosing 90k/s was a mistake: that machine was
saturated there, and threads that never sleep gain nothing from an interval.

On a quieter machine, against release 0.3.0 and together with the [restriction of scans](background-affinity.md), a statement took
74 µs instead of 96 at 60k/s, and 65 instead of 75 at 100k/s. Closed loops of 1 s on hot rows were slower: 67k (64-78k) against
77k (61-82k) for one row, and 85k (83-89k) against 93k (90-99k) for checkouts of one item.

The floor is about 28 µs. At saturation, leaf threads take 43% of the time, SQL threads 37%, scans 14%, compactions 3% and witnesses 2%.
In a profile of 11 million rows before the port, over half of a SQL thread's time was in the kernel, mostly for one send per reply, and over
half of a leaf thread's was in the row store, whose shared block cache has contended locks.

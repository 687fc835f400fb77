# Busy polling

## Problem

With 16 connections, point reads ran at 0.55 times MariaDB's rate, and with one at 0.4 to 0.5. A statement wakes
the aggregator, the leaf, the aggregator again and the client, where a single server needs two wake-ups. In a virtual
machine each takes tens of microseconds.

## Options

Point reads a second; an aggregator with 3 threads and two leaves with 1 on four cores of a noisy virtual machine.
Medians of three alternating runs of 1 s, in a prototype that always polled for 100 µs:

| Connections | Sleep at once | Poll | Poll, and yield between polls | MariaDB |
|---|---|---|---|---|
| 1 | 3.2k | 7.2k | 7.4k | 7.5k |
| 4 | 16k | 25k | 33k | 24k |
| 16 | 57k | 73k | 92k | 68k |

Without the yield, a polling thread keeps the core from the one that it waits for.

Polling always would spend cores on pools, whose clients do not notice a wake-up. So a loop polls, for 200 µs, only if
its clients send a command every millisecond or more often on each connection, and most of its recent waits were
under 200 µs. The first signal is the [poll interval's](poll-interval.md). Three runs of 2 s:

| Workload, connections | Sleep at once | As built | Server CPU, µs |
|---|---|---|---|
| Point reads, 1 | 3.5k (3.4-4.8k) | 9.5k (7.5-9.7k) | 175, 236 |
| Point reads, 4 | 16k (16-23k) | 33k (28-44k) | 113, 115 |
| Point reads, 16 | 64k (62-68k) | 78k (77-87k) | 47, 49 |
| Point reads, 64 | 124k (115-139k) | 130k (126-140k) | 29, 28 |
| `oltp_read_only`, 8 | 24k (22-28k) | 33k (33-37k) | 108, 112 |
| Updates, 4 | 4.6k (4.3-4.6k) | 6.1k (5.5-6.3k) | 296, 435 |

## Beside other work

We expected a yield to lose a whole time slice to a scan thread, so a loop stops polling after a long one. With a busy
process of niceness 10 on every core, two connections read 7.1k short ranges a second without polling, 6.9k with
polling, and 6.3k with polling and that pause; 16 connections read 34k to 35k in each case. So the pause gains no
throughput. It stays because it leaves the cores to the other work: 203 µs for each statement in place of 303.

## The poll interval's cost for such clients

Marketplace statements a second with the interval and the commit delay switched off, and as built; five or nine runs:

| Load | Off | As built |
|---|---|---|
| 3,000/s on 500 connections, read and write p50 | 0.50 and 1.13 ms | 0.50 and 1.04 ms |
| 16 connections | 57k (54-60k) | 56k (52-63k) |
| 64 connections, two series | 97k (44-99k), 103k (61-111k) | 87k (43-112k), 98k (91-108k) |

## The port

The figures above are from the unreleased commit f09a982. After the port, one connection ran the marketplace on 44 million rows,
with one leaf down and without dashboards, at 4.0k statements/s (3.5-4.0k) and 353 µs. Release 0.3.0 ran 3.2k (2.7-3.2k) at 197 µs.
Switched alone on a noisier machine, with dashboards, polling gave 2.7k, 2.6k and 4.0k against 3.0k, 1.8k and 3.1k. All runs lasted 1 s.

# The poll interval

## Problem

At the real load per node (3 aggregators with 2 threads, 16 leaves, 90,000 statements/s) a statement
cost about 120 µs of server CPU, against 50 on one pair. Each request was its own wake-up and send, and
nearly each write its own sync. [Earlier trials](wake-ups.md) had rejected a pause between polls, but
they ran at an eighth of this load, or in a closed loop, where it cost a client with 64 connections up
to 30%. So a loop has to know which kind of client it has.

## The signal

| Signal | Verdict |
|---|---|
| The loop's event rate alone | Cannot tell a few sequential clients from a pool. Not built |
| The number of connections | Idle ones would delay a sequential client. Not built |
| **The time between two commands of one connection** | Chosen. It bounds the share of throughput that a delay can cost |

The interval is a twentieth of that time's mean, from 0.4 to 1 ms. A leaf sees no connections, so the
aggregator announces its interval on each link when it changes, and the leaf takes the mean.

The first version began at 5,000 epoll events a second and ended at half of that, because an interval
merges events. At 3,000 statements/s it was on part of the time: the read p99 rose from 0.9-1.2 to
1.6-3.4 ms. Counting requests needs no hysteresis. On the leaves it also gained more (94 µs became 85
below), probably because their merged events had not always reached the threshold.

## Measurements

The marketplace at a fixed rate; CPU time of aggregators and leaves per statement; `verify` after each
run. The variants ran in turn, three times each.

**3 aggregators, 16 leaves, 90,000/s on 3,000 connections**, on a 32-core AMD EPYC virtual machine, with
the first version. The host took CPU time from four of the six rounds, so the table has each variant's
one undisturbed run first.

| Variant | µs | Read p50 / p99, ms | Write p50 / p99, ms | Disturbed runs: µs (read p99, ms) |
|---|---|---|---|---|
| No interval | 118 | 0.5 / 6.2 | 1.4 / 6.2 | 120 (7), 110 (19) |
| One connection between partners | 117 | 0.5 / 5.0 | 1.4 / 6.2 | 118 (7), 91 (638) |
| And an interval of 1 ms | 73 | 2.7 / 4.3 | 4.5 / 7.6 | 72 (733), 101 (18) |
| **And a sync in every second interval** | **65** | 2.5 / 4.2 | 4.8 / 8.2 | 78 (78), 70 (5) |
| In every third | 64 | 2.5 / 4.5 | 5.5 / 9.4 | 82 (94), 70 (534) |
| 1.5 ms, every second | 66 | 3.6 / 6.1 | 6.3 / 11.7 | 63 (2,054, at 79,000/s), 65 (6) |

More of the disturbed runs queued with an interval than without. To see whether it lowers the capacity,
a closed loop ran on an 8-core machine, which also held the clients. It does not:

| 2 aggregators, 6 leaves | No interval | With it |
|---|---|---|
| Closed loop, 1,000 connections, first version | 91k/s (84-99k) | 96k/s (95-101k) |
| 3,000 connections | 79k/s (73-83k) | 88k/s (86-92k) |
| 33,000/s on 1,500 connections, final version | 114 µs (113-116) | 85 µs (84-86) |
| 6,000/s on 500 connections, read p50 | 0.46 ms (0.41-0.49) | 0.49 ms (0.45-0.55) |

On one pair, 16 connections gave 42k/s without and 44k with the first version, and 256 gave 120k and
123k. One connection gave medians of 2,684 and 2,465 in three runs, and 2,144 and 2,102 in five more
that spread from 874 to 3,138.

## What did not pay

**One connection between partners.** Both dial at once, so each direction has its own connection. Letting
one wait saved 3% of all TCP segments and no measurable CPU time. The commit "Let only one partner dial
the replication link" has it, and the next reverts it.

## Limits

- A sequential client that shares a thread with large pools gets their delay, and runs several times slower.
- A pool that always reuses its most recent connection looks like a few busy ones, and gets no gain.
- With 200 leaves, an aggregator's interval collects fewer requests for each link than with 16. That has
  not been measured.

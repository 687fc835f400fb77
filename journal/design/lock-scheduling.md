# Lock scheduling and handover

## Problem

`oltp_write_only` with Zipf keys ran at 1.1 times PostgreSQL's rate with 64 connections, and slower with
256. The suspect was the distributed commit, but a profile put two thirds of the time in the kernel and no
function of the commit above 1%. One run with uniform keys showed the cause: at 256 connections it gave
71,000 statements/s at 81 µs each, against 21,000 at 242 µs with Zipf keys. The hottest key is in 3% of the
transactions, so the time for which it is locked sets the rate.

## Waiters that hold locks go first

In arrival order, the holder of one hot row waits through the whole queue of another, with its own queue
behind it. Those chains also cause deadlocks and probes. MySQL 8 prefers the waiter that blocks the most
others, but a leaf does not know who waits on other leaves. It does know whether a waiter holds any lock,
and serves those first. The oldest other waiter is passed at most 8 times.

## Handover during the commit

| Option | Verdict |
|---|---|
| Free the lock at the prepare, and delay the next writer's reply until the outcome | Not built: it saves only the statement's execution |
| Reply at once, and abort the next writer if the first aborts | Not built: an affected-row count or an error could reveal a write that is rolled back |
| Run the statement with and without the committing writes, and reply at once if the results agree | Chosen |

The next writer prepares only after the first is decided, so the log needs no dependencies, and a chain has
one link. These waits cannot form a cycle: each transaction waits for one that began to commit before its
own last statement.

The first design checked only the row's own partition. But getting a lock in MySQL implies that the previous
holder's other writes are visible, and applications rely on that. So the coordinator waits for the previous
writer before any statement that could read without a lock.

The first version refused the next writer if a failure aborted the previous one. The independent check caught
that: a transfer on healthy pairs got error 1213 when another leaf was killed. The branch now keeps the writes
of both runs, and uses those that match the outcome. The figures below predate that extra copy of one row.

## Results

`oltp_write_only`, in statements/s and server CPU per statement. One build with each mechanism switched off
in turn; one aggregator and one pair on 8 cores; three alternating 2 s runs. The machine's other cores and
its disk were in use, most of all during the third run.

| Connections | Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 256 | Arrival order | 40,964; 125 µs | 40,233; 139 µs | 18,874; 172 µs |
| 256 | Priority | 56,134; 90 µs | 62,764; 88 µs | 19,101; 211 µs |
| 256 | Priority and handover | 71,776; 86 µs | 74,887; 83 µs | 25,930; 110 µs |
| 64 | Priority | 76,074; 82 µs | 60,892; 105 µs | 40,000; 123 µs |
| 64 | Priority and handover | 89,912; 73 µs | 87,836; 78 µs | 49,382; 106 µs |

Twice PostgreSQL's rate, 112,000, is still missed. That needs 71 µs per statement with all 8 cores busy,
and a transaction's 6 client round trips, 4 calls and commit cost more, mostly in sends and wake-ups. The
cost of a handover is a second run of a one-row statement, and a third if the results differ.

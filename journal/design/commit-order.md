# One order of commits for all reads

## Problem

An outside check of 0.2.0 found two anomalies, by delaying single packets.

**A long fork.** A read of one leaf thread had no timestamp: it saw "what a client may have seen
committed". It pinned the rows, waited for a prepared transaction T1 and then saw it. T2 committed during
the wait, with a lower timestamp, and was not in the pinned rows. So this read saw T1 without T2, and a
snapshot saw T2 without T1. Skipping a record in flight, while seeing a later decision, did the same.

**Real-time order after a failover.** A new primary set its clock to the logged ceiling, up to 8 s
ahead. Until the wall clocks caught up, its commits were ordered after later ones on other leaves.

The history checkers looked at one row, or one transaction, at a time. Both anomalies need two
transactions and two observations.

## Reads of one leaf thread

Commit timestamps already are a total order, so every read now sees a prefix of it. The question was
which timestamp keeps point reads cheap. The first three options were rejected on paper.

| Timestamp | Verdict |
|---|---|
| Always the present clock | Every read of a row with a write in flight would wait for its sync |
| None; validate afterwards that everything seen precedes everything skipped | On a busy counter decisions and prepares interleave, so reads would often run twice |
| Start again after each wait | Never ends on a row that always has a prepared writer |
| **The highest known commit timestamp; the clock once the read must wait** | Chosen |

Records in flight are nearly always above the highest known commit, so the first attempt skips them as
before. A read that meets a prepared row pins a snapshot at the clock. If that transaction commits even
later, the read pins again, and fixes its timestamp only after the prepared transactions have ended. This
replaced two kinds of visibility and three flags for transactions with several branches on one thread.

Two *statements* can still see the later of two concurrent commits first, because a read of one row does
not wait for a write that nobody has been told of. Each statement alone agrees with the order.

## The ceiling

| Option | Verdict |
|---|---|
| Keep the lead of 8 s, and wait it out | The outage would be 8 s |
| Ask all aggregators for their clocks at a promotion | Exact, but one silent aggregator brings the 8 s back |
| A lead of 200 ms, waited out | Built first. In the simulator a killed leaf's write outage grew to 110-199 ms, against a test's limit of 100 |
| **200 ms where reads use it, else 30 ms** | Chosen; that test passes unchanged |

Only a read at a new timestamp gains from a lead: a write carries its own ceiling in its record. So a
partition uses the long lead for 10 s after such a read. The wait is bounded by the lead, so a
predecessor's fast clock costs no more. Point reads need no new timestamp and are served during it. A
planned move logs the exact highest timestamp, so its target does not wait.

The price: a read of several partitions needs a sync first if one of them has had neither such a read nor
a write for 200 ms. It was 8 s.

## Clock skew

Real-time order still needs wall clocks that differ by less than the time between two commits. Without a
timestamp service or a commit wait, no protocol can order two writes that share no node. Each node now
measures its offset from the master with its heartbeats, and reports it.

## Checks

`OrderWorkload` builds the precedence graph of each group of 32 writes and looks for a cycle; the fault
checker does the same for whole histories. With the old read path it found long forks in 2 of 30 seeds,
and with the new one none in 600. It did not find the failover anomaly in those 30: its busy clients spread
the fast clock to all nodes at once. That one has a scripted test.

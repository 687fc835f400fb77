# Degraded nodes

Figures are single runs on a shared machine at load averages of 20 to 80.

## Problem

Failure detection knew only silence and stalls of 700 ms. A leaf that ran 20 ms in every 370, one with a
slow disk, and one with no room for a compaction all kept their primaries and stayed `healthy`. Moving the
primaries is not enough, since every write of the pair also waits for the replica.

A wrong verdict is expensive. If the leaf is slow because it is overloaded, its partner gets twice the load
and has no replica.

## What to measure

| Signal | Verdict |
|---|---|
| Request latency, at the aggregators or the shard | Not built. It cannot tell a hot leaf from a slow one |
| Pressure stall information, `schedstat` | Not built. They do not see a stopped process, and the simulator could not provide them |
| Lateness of a timer on the control thread | Chosen for the CPU. That thread has no request queue |
| Duration of log writes | Only a trigger. A busy shard notices a completion late, so it includes queueing |
| A standing disk probe | Not built. 200 idle leaves would sync all the time |
| A disk probe on demand, on both leaves | Chosen. It is also the test for readmission, when the leaf has no log writes |
| Write stall and compaction error of the row store | Chosen. The error comes long before the stall, so clients see no refusal |

The timer's period is random, because a period of 100 ms would lock to that of a CPU quota. The mean leaves
out the longest delay: one pause is the failure detector's case, while two in five seconds are a flapping
node, which caused an outage at each pause. The probe is a series and reports a mean, because a disk with an
IOPS limit completes most single writes quickly.

Latency alone still confuses a leaf that exhausts its own CPU quota or IOPS limit with a degraded one. The
difference is the work done: the first uses more CPU time or disk bandwidth than its partner, the second
less. That rule has only unit tests; it was not run against a real quota.

## What to do

| Option | Verdict |
|---|---|
| A planned move, then a drop | Not built. It needs a drain and several round trips from the slow leaf |
| Mark the leaf as down | Chosen. Promotion, drop, voter and spare replacement exist and are model-checked. Open transactions on the leaf get error 1213 |

## Results

| Fault, 5 aggregators and 4 leaves | Before | Demoted after |
|---|---|---|
| Runs 20 ms in every 370 | Not within 30 s | 2.2 s |
| Runs 1 s in every 2 | | 3.9 s |
| Each sync waits up to 150 ms | Not within 30 s | 3.9 s |
| No room for a compaction | | 3.3 s from the first error |
| The master runs 20 ms in every 370 | No handover within 30 s | 6.7 s to the handover |

A starved master is slower because its detector counts its own ticks. It matters because such a master
is never deposed, yet rarely has the recent quorum that it needs to declare a leaf down.

For overload, 6 aggregators, 24 leaves and a closed loop of 1,500 connections shared two cores for 60 s.
The worst scheduling delay was 7.3 ms and the worst log write 12.4 ms, against medians of 3.1 and 8.2 ms
at those moments. Nothing was demoted.

The first thresholds, 30 ms for 1 s, missed the 5 s in the simulator for a node that runs 3 ms in every
100, and for the flapping one: two pauses of 1 s give a mean of only about 30 ms.

## Not covered

A link that was always slow, and a CPU that is slow without scheduling delays. [Links and reads](../bugs/fixed/control-plane/slow-links-and-reads.md)
that become slow were added later.

## A busy master on an oversubscribed host

With 240 nodes on 8 cores, three fault scenarios demoted a healthy master, up to three in a row. Its
delay was 112 to 136 ms against 4 to 11 ms elsewhere, and it could not reach the 25% of a core that
counts as overload. Where all nodes queue for cores, a node with more work waits longer. So the baseline
delay is now scaled by the node's CPU use relative to the baseline's. A really starved master had 274 ms
at 3% CPU against 0.2 ms at 1%, and is still found.

That was not enough. During 25 simultaneous failovers, healthy nodes reached 221 ms at 15% CPU against
6.7 ms at 2%, and 30 ms against 5.7 ms at equal CPU use. No threshold separates the latter from a flapping
leaf. So a node now also reports, from `schedstat`, for how much of the delay its control thread was
runnable. If that is most of it and lightly loaded nodes wait too, the node is not starved. Stopped
processes were runnable for 1 to 25% of their delay. The cost: on oversubscribed hosts, a node that only
competes with another process for cores is no longer demoted.

| `auto-increment`, 240 nodes on 8 cores, 4 runs on each of 4 machines | False demotions | Outage, median and range |
|---|---|---|
| Before | 7 | 5.7 s, 3.7 to 6.9 s |
| After | 0 | 6.0 s, 2.9 to 8.1 s |

Twelve runs on three other machines had no false demotion either. The guess that demotions caused the
long outages was wrong. On the slowest machine the outages were 8.5, 9.1, 12.3 and 12.6 s, so two missed
the 10 s, and the overloaded master lost its role three times without being degraded. That is open.
An earlier build had 8.3 to 9.3 s and five false demotions in three runs there. These are too few runs to
exclude that the false handovers prevented some elections during a failover.

# Finding collapses: the retry loop, simulated CPU time and the peak scenario

## Problem

At 80% utilization, a 4 s stall started a collapse that did not end. Four releases had not noticed it. Simulated work took no time, the fault
checker's leaves were idle, and its few hundred clients never retried. A collapse needs all of these: busy leaves, and enough connections that one statement of
each occupies a leaf for longer than the failure detector waits. With 25,000 connections and 7,500 statements/s, that is 3.3 s.

## The retry loop

| Option | Result |
|---|---|
| Retry every error 1213 for 15 s, and keep the connection | The former loop. The operations of one overloaded pair fill the pool, and those of healthy pairs time out. It remains as `--retry-policy all`, since the cluster must withstand it |
| A budget of 10% for overload errors | By calculation, it does not bind: one pair of 100 gets 1% of an application's operations, so each refused one could be retried ten times |
| **The budget, at most two retries after an overload, and no connection during the backoff** | Chosen. Other errors 1213 are still retried for 15 s |

The new loop makes release 0.4.1 **worse**, which was not expected. A collapsed leaf of that release is reported as unavailable, not as overloaded, and the pool no longer limits the number
of retrying operations. The pair was not healthy 90 s after its leaf's restart, against 38 s with the former loop. So the changelog says to replace the loop after the upgrade.

The generator's default stays "no retries". The fault tests and the measurements of outages use it as their workload.

## Simulated CPU time

| Option | Judgement |
|---|---|
| Advance the one global clock, as `SetComputationCost` does | All machines stall together, so no node looks late to another |
| Suspend an iteration while it is charged | Exact, but a thread can hold a mutex or thread-local state at that point, and all simulated threads share one real thread |
| Charge allocations, like the bound on a turn | Every change of the code would move the capacity, and sanitizer builds do not count them |
| **Let the running thread's clock lead, and publish its messages when the others have caught up** | Chosen. Writes to shared memory are visible too early, which matters only for long turns |

With the default prices of zero, three seeds of `twinleaf-simulate --sql` logged the same statements at the same times as before.
Before admission control, all 12 cases of `overload_test` failed: the stall with retrying clients gave a goodput of zero and five failovers instead of one. All 12 pass with it.
The queue of an overloaded leaf has at least 320 calls. With requests of 0.9 ms, the latency is therefore normal only 1.5 s after a flood, so the target of 1 s is checked with requests of 0.25 ms.

## The peak scenario

A plain marketplace statement costs the aggregator and the generator more than the leaf, so eight cores cannot saturate a pair. A CPU quota needs root, and makes the leaf look degraded.
The point reads therefore hash 96 KB each. A first version hashed 450 KB to need fewer connections, and found no collapse: reads of over about 0.3 ms move to the scan threads, so the leaf's loop stayed responsive, while their queue grew to 4.7 s.

The capacity is measured in a closed loop, as point reads for each CPU second of the leaf threads. The expected goodput is scaled by the share of its runnable time in which the leaf thread had a core, so the scenario also works on a busy machine.
The machine's speed still drifts by 20% and more within a run, which explains the figures over 100%. So the variant in CI requires 60%, and leaves the exact shares to the simulations. It takes 45 s. On release 0.4.1, its goodput during the stall was zero, with five failovers instead of three.

## Measurements

Four aggregators, one pair, 25,000 connections and the generator ran on 8 reserved cores of a shared AMD EPYC virtual machine, with a disk. Steal time was not recorded. The new code is 7539ec09, and the runs of the two releases
did not alternate. The leaves were 76 to 91% busy before the first fault. Goodput is that of point reads, as a share of what the running leaves could serve.

| | Target | 0.4.1, former loop, 1 run | New, former loop, 3 runs | New, budget, 3 runs |
|---|---|---|---|---|
| Stall, from 1 s after the failover | 90% | 0% | 90-107% | 92-95% |
| From 5 s after the wake-up | All of the load | 21% | 100-110% | 100% |
| From 2 s after a leaf's death | 90% | 0% | 94-114% | **84-87%** |
| Checkouts that succeed then | 99% | 2% | 98-101% | 98.9-99.4% |
| After the master's death during a promotion | 90% | 73% | 109-140% | **82**-107% |
| Leaves declared failed | 3 | 14 | 3 | 3 |
| From the restart to the end of the failback | | 38 s | 1.9-2.1 s | 1.7-1.8 s |

`verify` and the history checks found no violation in any of these runs. So `peak` passed three times, and **`peak-retry-budget` failed three times.** Fair queueing serves nearly all of the cheap
statements, which are 40% of the load, so the point reads get less than their calibrated share. How much of the gap that explains was not measured.

On cores that compilers used too, five runs of `peak` had 69 to 106% during the stall, and no false failover. There the retries saturated the aggregators, and the failback took 12, 14 and 70 s in three of the runs.
In the one of these that was sampled, both copies were in sync after 4 s, and the primaries then moved at two a second.

### Floods

A model-run tester that had not written the admission control flooded one leaf of four, with 24,000 connections and different parameters in each request. The rate was four times the closed-loop capacity unless stated, and the clients retried
everything. *Neighbours* are point reads of the same leaf. Each figure is one run of 6 s, on c207e7e0 or, for the first four rows, 7539ec09.

| Flood | 0.4.1: goodput, neighbours that succeed | New |
|---|---|---|
| Reads, 2.5 times, no retries | 19%, 8%; failovers | 89%, 100%. The neighbours' p99 is 2 ms from 1 s after the end |
| Reads, 8 times, no retries | 7%, 2%; failovers | 97%, 100%; 5 ms |
| Reads, 2.5 times | 1%, 1%; failovers | 90%, 100%; 60 ms, while the clients still have a backlog |
| Reads, 8 times | | 102%, 100%; 86 ms |
| Autocommit writes | 51%, 2%; failovers | 98%, 100% |
| Reads of all partitions | 2%, 41%; failovers | 74%, 100% |
| One hot row; rows of 96 KB; a shape whose cost jumps; commits on two pairs; 64 aggregators; 4 threads | | At least 97%, 99.6% |
| Beside a storm of logins, two frozen aggregators, `KILL QUERY` or an index build | | At least 96%, 100% |
| Beside the leaf's death or a 2 s stall | | At least 100%, 95% |
| New leaves with aggregators of 0.4.1 | | 99%, 16%: no collapse, and no fairness. Leaves of 0.4.1 still collapse behind new aggregators |

In every flood of counted writes, the stored total equalled the acknowledged one, so no statement with error 1213 was applied. These floods fell short on c207e7e0:

| Flood | Result | Cause, from the code and the error messages |
|---|---|---|
| Transactions that start on another leaf, and then read the hot leaf four times | 22%, with the leaf fully busy | They are admitted at their start, and time out at a later statement, which wastes the earlier ones |
| Scans of 20,000 rows; reads of 300 KB | 35%; 16% | A call that waits for a scan thread frees its window, so the leaf itself refuses 40,000 calls/s |
| A new shape in each request | 29%; 15% of a healthy pair's reads fail | A saturated aggregator reads its links late, and suspects healthy leaves |
| Inserts of 50 rows | 62%; all clients have a median of 320 ms | The aggregator does the statement's work before it refuses |
| Transactions that lock one row | 10% (0.4.1: 12%) | The leaf itself refuses each retry. Not profiled |
| Autocommit updates on two pairs | 80%; 17% of the leaf's other writes fail | All flows share the limit on waiting writes |
| Updates of a reference table | 58% | Not examined |

After the changes of dfb87351, the tester repeated the first four of these rows once, on cores that compilers used too. All neighbours succeeded.

| Flood | Before | After |
|---|---|---|
| Transactions that start on another leaf | 22% | 81%, and 30 to 120% in single seconds |
| Scans; reads of 300 KB | 35%; 16% | **47%**, with the leaf's core 62% busy; 79% |
| A new shape in each request | 29% | 104% |
| Inserts of 50 rows | 62%, with a median of 320 ms for others | Over 100%, and 9 ms |

That commit also merges equal reads. The marketplace with a Zipf exponent of 3 then ran through a stall and a death, with both protocols, and had no wrong answer. Ninety readers of one row in three time zones
saw no stale value and no value of another session. Neither check counted how many reads were merged.

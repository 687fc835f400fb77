# One share of the CPU for all long queries

## Problem

Eight connections with reports cut sysbench-tpcc from 450 to 68 transactions/s. Each scan had a pacer of its own, which gave it a third of a core. Eight reports in 16
parts each therefore took every core. That pacer also needed a leaf thread that was a fifth busy, which clients that wait for each reply seldom achieve. And an
aggregator gave long statements 1 ms of every iteration of its loop, for each of the 30 statements of a transaction.

## Options

| Option | Verdict |
|---|---|
| A lower priority or `SCHED_IDLE` | [Measured before](background-affinity.md). It does not help on an aggregator, where reports share the thread, and it starves dashboards |
| Moving a long statement to another thread | Sessions and links belong to one thread. Not built |
| A controller that watches the p99 of short statements | It needs a baseline without reports, which a node may never see. Not built |
| A queue that admits a few reports | One report can fill all cores, and a dashboard would wait behind an export. Not built |
| One token bucket for all long queries | Chosen |

The bucket is one timestamp. Each slice moves it by the slice's duration over the share, and the query sleeps until then, so queries take turns without a queue. The share is
a floor as well as a limit, so a dashboard's duration is bounded by its CPU time. The signal is the rate of short requests and not the threads' utilization, because
latency matters just as much to a few sequential clients.

The first 2 ms of a query are free, so that a short scan never queues behind reports. A query that goes on pays for them afterwards.

## Wrong guesses

- At first every part of a scan had those 2 ms. With batches, a report of 30 ms in 16 parts never became long, and eight such connections took about 1.4 cores instead of 0.8.
  The parts on one leaf thread now divide the time.
- An aggregator thread first gave reports 6% from 400 short statements a second on, when it is still almost idle. Eight large sorts beside 1,000 statements a second then
  exceeded their clients' timeout in the fault scenario `heavy-sorts`. Its share now reaches the minimum at 6,000 a second. A share of 90% in short slices still failed that scenario,
  because pausing every 0.1 ms costs such a query about 16% more CPU. So a thread with under 600 statements a second does not pace, and those can wait 1 ms for each iteration of its loop.

## Costs

A report that merges many groups on a busy aggregator thread gets 8% of it, even if the thread has idle time. The share of a leaf does not grow with spare cores.

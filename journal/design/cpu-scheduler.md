# One scheduler for each thread

## Problem

Several classes divided CPU time, each by a signal of its own: `QueryPacer` by the rate of short requests, `ScanPacer` by the leaf thread's busy time,
`TimeSlicedQueue` by the duration of the last iteration, and `LongWorkScheduler` by a count of slices. None knew of the others, and no iteration had a bound, which
let an overloaded leaf be declared dead. The share of long queries was fixed, so reports got 8% of an aggregator thread and 0.2 cores for each leaf thread
even beside idle cores. And a cached program did not say that it was a query, so most dashboards got a third of a core for each of their parts instead.

## Within a thread

| Option | Verdict |
|---|---|
| Weighted fair queuing among all classes, as in Seastar | A short statement would wait for the other classes' weights even on a mostly idle thread. Not built |
| Strict priority | Starves dashboards and copies under overload. Not built |
| **Strict priority, with a least share for each class** | Chosen. A class earns credit while it has work, and goes ahead of the more urgent ones while it has credit |
| Queuing every event, control messages included | A queue operation and two clock reads for each message, and handlers that are never refused gain nothing from it. They stay in the event handlers |

Three details came from paper counterexamples.

- If long work got one slice in every iteration, it would take most of a thread with sequential clients, and each hop would wait for a slice. So spare time is only an iteration whose
  poll found nothing. That costs one more `epoll_wait` for each slice. The pacer's sleeps had cost such a query 16%.
- Queues of one class first alternated by units. A long write's slice of 0.5 ms would then alternate with one call of 10 µs. They now get equal time.
- A simulated clock does not advance within an iteration, so each queue has a least cost for its units.

A query's run time used to be estimated, because it could not tell its waits from its work. A fiber now reads the clock when it waits and continues, but only from its first question on.

## Among threads

Scan threads compete for cores and not for a loop, and [a low priority does not protect the other threads](background-affinity.md).

| Signal for their budget | Verdict |
|---|---|
| The rate of short requests (before) | Says nothing about the cores. It remains only as the condition for having a limit at all |
| The time that leaf threads wait for a core | Rises only once statements are delayed, and misses an aggregator on the same cores. Not built |
| **The idle time of the process's cores** | Chosen. The budget moves toward the idle cores, less a reserve that grows with the root of the other load |

One aggregator with 3 threads and one pair with 2 each on 6 cores of an AMD EPYC virtual machine; the marketplace at `--scale 20` and 15,000 statements/s; four connections run dashboards
of about 3 ms back to back. Three alternating runs of 3 s, with steal below 0.11 cores. Release 0.4.1 also has its poll intervals, and its dashboards bypass the limit.

| Variant | Dashboards/s | Read p50, ms | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| Release 0.4.1 | 835, 815, 753 | 2.1-2.2 | 5.7, 6.7, 6.3 | 12.2, 14.5, 18.1 |
| A reserve of 1.5 times the root | 589, 562, 663 | 0.5-0.8 | 10.0, 15.4, 5.2 | 12.2, 18.1, 12.9 |
| **0.7 times the root** | 680, 691, 709 | 0.5-0.6 | 9.0, 6.0, 6.7 | 12.7, 17.0, 14.3 |

The larger reserve was our first guess. It cost dashboards and gained no measurable p99.

One connection that repeats a dashboard of 25 ms, on four leaves and 8 cores that also run the clients; one run of 5 s each:

| Variant | At 12,000/s: read and write p99, ms | Scan cores | Beside a closed loop: p99, ms | Scan cores (the least share is 0.8) |
|---|---|---|---|---|
| Release 0.4.1 | 15.1, 23.4 | 3.2 | 14.3, 23.9 | 1.8 |
| As built | 8.7, 13.2 | 3.8 | 11.7, 17.0 | 1.9 |

## Limits

- The first 2 ms of a scan are outside the budget, and a query no longer pays for them afterwards. They still lower the idle time, and so the budget of the others.
- Long writes stay in the class of statements, since others may wait for their locks.
- Jobs that yield without a class take one slice in each iteration, as before.

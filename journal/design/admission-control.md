# Admission control

[The manual](../../docs/internals/admission.md) has the rules and defines the invariants O1 to O7. This entry replaces the second half of
[Deadlocks and overload](deadlocks-and-overload.md).

## The problem

At 80% utilization, with 24,000 connections that retry, a stall of 4 s started a collapse that had not ended two minutes later. The pair served 7 to 43% of
its load, and its leaves were declared failed 8 to 11 times in 32 s. A flood of one query at 2.5 times a leaf's capacity did the same without a fault. Four causes added up:

- A link had no limit until the leaf had had four slow periods, and a link failure removed the limit.
- One loop iteration ran every request in the sockets. 25,000 requests took 3.3 s, so the master failed a working leaf over, and its partner got the same load.
- The leaf still ran the requests of links that had been closed.
- The limit counted requests. So checkouts were refused like the flood, once for each statement: 5 to 8% of them succeeded beside 62% of the reads.

## Options

Temporary patches of release 0.4.1 gave the figures of the first three rows. Each of them ended the collapse by itself.

| Option | Result | Verdict |
|---|---|---|
| A constant limit for each link | 256 cost nothing with 4 links, and 16 cost 22% of the throughput. 256 links need a limit of 4 | No constant fits both, and it cannot choose what to refuse |
| Turns of 2 ms alone | The flood's median latency was 2.6 s, and 54% of the partner's reads succeeded | Necessary, but not enough |
| A deadline of 50 ms on the leaf | The backlog lasted 14 to 16 s | Each refusal costs the leaf a receive and a send |
| A rate for each link, from a controller on the leaf | Not built | With 320 links, each hears from the leaf every 30 ms. A rate bounds nothing during a stall, and the former controller had three bugs in which its limit outlasted the overload |
| Throttling by the share of refusals, without a protocol | Not built | The same sparse feedback, and it needs refusals on the leaf to work |
| A fair queue on the leaf, and a window for each flow and link that the leaf computes from its present queue | Below | Chosen. The window has no state, and a flow that is within its share never fills it |

Details that mattered:

- **Waiters.** A window of requests in flight would be used up by lock waiters. A notice for each begun write would add a message to every write. So the
  leaf reports only the calls that still run after 10 to 20 ms.
- **The divisor is the number of links with queued calls,** not of all links. One busy link among 319 quiet ones then gets most of the allowance.
- **The floor of 320 calls** keeps the promise that 256 concurrent statements are never refused. A leaf cannot distinguish a small closed loop from a large open one
  whose excess is refused, so the floor also applies under overload. With calls of 0.9 ms, the queue is therefore 290 ms long, and needs 1.5 s to drain at 80% load.
- **Weights instead of strict priority** for admitted transactions, and only within their account. Otherwise a tenant would gain by sending `BEGIN`.
- **The failure detector did not change.** It already counted loop iterations and completed syncs, which bounded turns turn into a measure of progress.

## What failed in the first version

| Trigger | First version | Change | Then |
|---|---|---|---|
| Scans of 0.5 ms at four times the capacity, on 8,000 connections | They counted as begun once they were on a scan thread: 564/s of 1,800, a median of 3.3 s, and no dashboard succeeded | A flow is skipped while it has 8 scans for each scan thread | 2,560/s, 123 ms, and all dashboards |
| Transactions that start on a healthy leaf, and then read the overloaded one four times | Each statement could time out after 1 s, which wasted the earlier ones: 22% of the capacity | The first contact with the leaf has a short timeout. Starts are refused if nine of ten transactions of the kind need that leaf | 99% of the capacity |
| An aggregator at three times its capacity, on 12,000 connections | 55% of its capacity. Replies and lock holders waited behind all client sockets, so checkouts of the same rows on another aggregator took 4.9 s, and 13% succeeded | The same fair queue for new commands | 105% of its closed-loop rate; those checkouts take 9 ms, and all succeed |
| The same, with a unique text in each statement | Each statement was a flow, so 42 to 47% of the neighbours' statements succeeded | Rare shapes share one flow | All succeed, with a p99 of 30 to 42 ms |

The first test for "nine of ten" was a score over the last few dozen transactions. Those that wait for the leaf end in bursts, so it fired when only half of them needed the
leaf, and then kept the counterexamples from starting. It now counts thousands.

Refusing all starts of a kind whenever one leaf holds it back was rejected on paper. If 5% of the checkouts need a leaf that has a fourfold overload, that would refuse 75% of all checkouts.

An aggregator cannot refuse all of a threefold overload: a refusal needs the same two system calls as an answer, so by calculation a fifth of the capacity would remain. It
therefore limits the rate of its refusals, and the rest of the excess fills the clients' pools.

## Results

One run of each case, on 8 cores of a shared virtual machine whose speed varied by up to 40%. Nodes had one thread, and the leaves under test a core each. The figures of
release 0.4.1 and of the first version are from tmpfs, and the others from a disk. No run lost or duplicated a write.

| Case | Release 0.4.1 | Now |
|---|---|---|
| A stall of 4 s at 80%, 24,000 connections that retry every error; from 10 s after the wake-up | 42% of the load, and 8 to 11 leaf failures | All of the load, and one failure |
| The leaf dies instead: the partner's share of its capacity | 11 to 27% for 8 s | 98%, and at least that in the first 2 s (first version) |
| One page with varying parameters at 2.5 times the capacity | 9 to 13% of the capacity (with constant parameters) | 122% of the closed-loop rate, at a p99 of 29 ms |
| The same at 8 times | | 103%. The four aggregators are saturated, so the shared pool fills, and only 32% of the other reads get a connection |
| Reads at four times the capacity, over 64 links | | 120% of the closed-loop rate, and two refusals on the leaf |
| A solo leaf at 160%, with three immediate retries: checkouts, dashboards | 5 to 8%, 0% | 100%, 100% |
| 200 connections with queries of 0.7 ms: the p99 of other tenants, alone and beside them | 13 ms, 620 ms | 11 ms, 14 ms with the former poll interval; 1.7 ms, 12 ms without it |

In the last case, two slow calls filled each turn, so a short read waited for the end of one turn and its reply for the next. Yielding before a slow call took the median of the reads from 2.3 to
0.9 ms, and that of the writes from 6.5 to 3.2 ms. But the short calls lose their batching, and the slow tenant fell from 1,700 to between 800 and 1,140 queries a second. So an overloaded thread does not yield.
The p99 of writes was disturbed by other load on the disk, and was as high beside scans that leave the leaf thread idle.

The target for a healthy cluster was at most 3% of the CPU time. No old and new build were compared. In one profile of all nodes, with point reads and updates that saturated two aggregators,
the functions of admission and merging had 4% of the samples. That includes some older code that was inlined into them, and omits their allocations. So the target may be missed.

320 links were tested only in a model (`LinkLimitTest`), and the limit on disk waits only with a unit test of the slots.

## What remains

- A row under `FOR UPDATE` that is offered six times its capacity by clients that retry every error serves 2 to 10% of that capacity, as in release 0.4.1. The leaf is 29% busy, and refuses 40,000
  retries a second itself. The holder's statements probably wait in the saturated client process; that was not confirmed.
- The limit of waiting writes is one for all flows. A flood of autocommit updates of two pairs reached it, and 17% of the leaf's other writes were refused.
- Long writes still have their own limit (`WriteBacklog`), which is not fair among flows.
- The time of a call after its first wait is not charged to its flow.

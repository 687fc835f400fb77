# Deadlocks and overload

## Deadlocks

Deadlocks across leaves must end within a second, while thousands of transactions may wait longer than
that for one hot row.

| Option | Verdict |
|---|---|
| A lock timeout under a second; wait-die or wound-wait | Abort transactions that only queue |
| A central detector | Puts the master on the data path |
| Probes between leaves | Up to 20,000 more links, and a leaf does not know where a lock's holder is waiting |
| Probes through the holders' coordinators | Chosen: the links exist, and a coordinator knows where its transaction runs |

A waiter probes after 4 ms, then at doubling intervals up to 128 ms, and only if its queue has not
advanced. The usual rule, that only the youngest transaction's probe may complete a cycle, was rejected:
the youngest may have waited for long and probe rarely, while the whole queue of a hot row stands still.
Any probe finds the cycle and then takes a second lap to the youngest.

Coordinators drop duplicate probes. The first key for that used only timestamps, which are equal across
coordinators whenever the clocks run logically after a failover. Random faults showed it as clients that
never finished.

Writers of a reference table lock 3,200 copies in parallel and would nearly always deadlock, so a write
to every partition runs on the first one alone before the rest.

## Overload

A leaf's queue is in its socket buffers, where it cannot be seen. But each loop iteration empties them,
so the duration of an iteration is the queueing delay. Round-trip times at the aggregator were rejected
as the signal, because they include its own queue. The leaf turns the delay into a limit of requests in
flight per aggregator, which refuses the excess.

- The first target, 8 ms, gave errors to a closed loop of 256 connections on a busy machine. A limit now
  needs 30 ms for 200 ms, and never goes below 256 requests per leaf thread, which also protects bulk
  loads, whose few statements make long iterations.
- Statements above the limit sleep and look again instead of queueing. In a FIFO queue every admitted
  statement would wait the whole timeout.
- The first benchmark offered 80% of the pair's capacity and shed nothing. A lone leaf replicates nothing,
  so it has 73 to 88% of the pair's capacity, not half. It now offers 160% of one leaf's.

`python3 -m bench.cascade` on an idle 32-core EPYC: each leaf on one core, 10,000 connections that retry
at once, three runs.

| Target delay | One leaf alone, per second | Survivor under overload | Admitted reads, p99 | Memory growth | Second copy restored |
|---|---|---|---|---|---|
| 15 ms | 102,000 to 121,000 | 86, 104 and 108% of that | 48.5 to 53.1 ms | 34 to 44 MiB | 4.3 to 5.2 s |
| 11 ms | 77,000 to 92,000 (another machine) | 102, 106 and 95% of that | 37.0 to 45.9 ms | 0 to 17 MiB | 2.6 to 2.8 s |

No run had a false failover, a wrong answer or an unknown outcome, and 9 of 10 dashboards were shed. The
p99 comes from about 300 probes per run, so it is rough.

Because the first p99 straddles 50 ms, the target is now 11 ms and a statement sleeps three times instead
of four. A run on a busy machine said nothing about that change: the leaf was not the bottleneck, and
nothing was shed.

## Refusals without overload

On 240 machines, about 1,000 statements a second were refused for 50 s at a rate that had never loaded a leaf
beyond 44%, and nothing recorded why. That run was not reproduced. Reading the code found three ways for a
limit to outlast its overload:

- A limit needs about 60 good periods to rise and end, but one period above 11 ms reset it to its minimum,
  which is 2 requests for each of 240 coordinators. So one long iteration every three seconds kept it for
  ever. Lowering now takes two slow periods in a row, and a period that is two thirds idle doubles the limit.
- Requests that wait for a lock counted as in flight, so two buyers of a busy item closed a link. The leaf
  now adds them to the limit.
- The limit travels only in replies, so a coordinator that admitted nothing never saw it rise. The leaf now
  answers each report of shedding.

Each cause of refusal is now counted and logged. `bench.cascade` on 8 cores, which is fewer than it needs,
three alternating runs: the survivor served 72, 81 and 98% of one leaf's capacity before, and 77, 90 and 86%
after, with a p99 of 74 to 112 ms and 82 to 105 ms. No `verify` was refused. One run after the change logged
three leaf failures for two kills; its logs were not kept.

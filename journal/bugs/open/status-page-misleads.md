# The status page shows wrong states, latencies and events (open)

**Found by** an independent model-run test of the status page.

**Symptom.** These were seen in a browser, on three aggregators and four leaves:

- The banner stays green with dead aggregators, with a dead spare, and while every request is refused. "Requests/s" counts the
  refused requests.
- A dead leaf is "healthy" while a spare replaces it, a detached leaf alternates between down and up, and a degraded aggregator
  is green. The page of a paused aggregator looks current for 5 s.
- The mean latency was 0.07 ms while 20 updates waited 3.3 s for a lock, and far too high afterwards.
- A healthy leaf that returned with an empty directory has "node removed" as its newest event. Partitions that serve again are
  counted twice, and removed voters have no event.

**Cause,** from reading the code. `renderHeader` tests only unavailable partitions, single copies and the master. `getPairState`
takes any copy as healthy, and `status.json` lacks an aggregator's degradation. A request is probably counted when it arrives,
and its time is added when it ends. The events have no diagnosis.

**Test.** No test shows this bug yet.

# The status page showed wrong states, latencies and events

**Found by** an independent model-run test of the status page.

**Symptom.** These were seen in a browser, on three aggregators and four leaves:

- The banner stays green with dead aggregators, with a dead spare, and while every request is refused. "Requests/s" counts the
  refused requests.
- A dead leaf is "healthy" while a spare replaces it, a detached leaf alternates between down and up, and a degraded aggregator
  is green. The page of a paused aggregator looks current for 5 s.
- The mean latency was 0.07 ms while 20 updates waited 3.3 s for a lock, and far too high afterwards.
- A healthy leaf that returned with an empty directory has "node removed" as its newest event. Partitions that serve again are
  counted twice, and removed voters have no event.

**Cause.** `renderHeader` tests only unavailable partitions, single copies and the master. `getPairState`
takes any copy as healthy, and `status.json` lacks an aggregator's degradation. A request is probably counted when it arrives,
and its time is added when it ends. The events have no diagnosis.

**Fix.** The banner names down and degraded nodes, and says when leaves refuse requests. The cards show those states and
`detached`. A status query waits for a detached leaf, unless that leaf has missed an earlier one. The page has the time of its
last update, and fades after 1.5 s without an answer. A leaf counts a request when it ends, and no refused one. A partition
belongs to only the last failover that it was part of. Removed voters have an event, and the removal of a former data directory
says what it is.

**Test.** These failed without the fix: `test_page_names_failed_nodes_that_hold_no_partitions`,
`test_request_is_counted_with_its_duration`, `ClusterCommandTest.DetachedLeafIsAlwaysReportedAsReachable` and
`ClusterCommandTest.EventsReportRemovedVotersAndEachFailoverOnce`.

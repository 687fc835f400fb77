# The statistics ignored new shapes, and the leaves' figures blamed the wrong leaf

**Found by** an evaluation of release 0.4.1 with third-party applications, and by watching the status page during faults.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After the migrations of one application, the statements of the next had no rows | Each thread kept its first 1,000 shapes for ever | [Eviction by recent time](../../../design/time-by-phase.md#eviction-from-the-statement-statistics) | `PhaseTimesTest.EvictionKeepsExpensiveShapesAndLosesNoExecution` |
| A leaf that paused reported 0.2 ms for each request, its partner 2.2 ms, and the page stayed green | The time in the leaf's socket was not measured, and the wait for the replica was | [Time by phase](../../../design/time-by-phase.md#the-time-in-a-socket) | `test_page_metrics_and_report_name_a_leaf_that_pauses` |
| An unavailable pair showed 213 fast requests a second, and a locked partition was the busiest | Requests were counted on arrival, and only refusals for overload were subtracted | A request counts when it is answered with anything but a retryable error | `test_refused_requests_do_not_count_as_served`, which fails on release 0.4.1 |

The page also cleared the text selection at each refresh, moved with a long banner, and showed nothing of an outage without a master. It now changes only the
elements that differ, gives the banner one line, and lists the outages that it has seen.

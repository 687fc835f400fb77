# A leaf shed statements without overload

**Found by** load tests on 240 machines.

**Symptom.** Leaves at about 65% CPU refused 1,000 or more statements a second, for up to 27 s.

**Cause.** Inferred, and not reproduced on one machine. A limit needed a delay of 30 ms to start, but then aimed at 11
ms, so a load between the two kept it. It also fell in proportion to the delay, although most requests in flight were on
the network.

**Fix.** The target is 11 ms only while over a quarter of the statements is shed, a cut removes only the queue's excess,
and an iteration with few requests starts no limit.

**Tests.** `LoadMonitorTest.LoadThatStartsNoLimitDoesNotKeepOne`, `LimitCoversRequestsOnTheNetwork` and
`LongIterationsWithFewRequestsSetNoLimit`.

# Readiness ignored a leaf that was declared down

**Found by** an intermittent failure of `test_aggregator_that_reaches_no_node_is_not_ready`, and an independent
model-run review of it.

**Symptom.** Without a master, `/health/ready` said that the aggregator reaches no leaf, although one had returned.

**Cause.** That leaf was declared down before the master was lost; all 24 failures in a stress run had that event.
`StatusCollector` did not wait for such a node, so the query ended before its reply. The failure was first taken for a mere race
in the test.

**Fix.** The query waits for those leaves until any leaf has replied. The same query [admits
logins](../clients/cut-off-aggregator-accepts-login.md), but only if a partition is available. It always counted such a
reply if that arrived in time, so it admits no new case.

**Cost.** While no leaf replies, a silent leaf that is down delays a query by 0.5 s.

**Tests.** `MasterFailureTest.StatusHasTheReturnedLeafThatTheMapHasAsDown`, and
`test_aggregator_is_ready_once_a_leaf_that_was_declared_down_returns`.

# Readiness ignores a leaf that was declared down (open)

**Found by** an intermittent failure of `test_aggregator_that_reaches_no_node_is_not_ready`, and an independent
model-run review of it.

**Symptom.** Without a master, `/health/ready` says that the aggregator reaches no leaf, although one has returned.

**Cause.** That leaf was declared down before the master was lost; all 24 failures in a stress run had that event. From
reading the code: `StatusCollector` does not wait for such a node, so the query ends before its reply. The failure was
first taken for a mere race in the test.

**Fix.** None yet. The query should wait for those nodes while no leaf has answered. The same query [admits
logins](../fixed/clients/cut-off-aggregator-accepts-login.md), so such a fix needs a check of outdated leaves.
The original test may fail for this bug; its variant with simultaneous failures must pass.

**Test.** `test_aggregator_is_ready_once_a_leaf_that_was_declared_down_returns` is expected to fail.
It depends on the order of replies, and failed in 3 of 32 runs.

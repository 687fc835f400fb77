# REMOVE AGGREGATOR failed directly after the exit of that aggregator

**Found by** an independent model-run test of upgrades and the operator's procedures.

**Symptom.** For about 20 ms after the process has exited, the statement gets error 1210, "is running; stop it first".

**Cause.** `RemoveNode` needs `is_down`, and neither accepts nor waits for a node that `is_stopping`.

**Fix.** If the named aggregator does not answer, the statement waits up to 5 s for the master to declare it down.

**Test.** `ClusterCommandTest.AggregatorIsRemovedDirectlyAfterItsLoss` failed without the fix.

# REMOVE AGGREGATOR fails directly after the exit of that aggregator (open)

**Found by** an independent model-run test of upgrades and the operator's procedures.

**Symptom.** For about 20 ms after the process has exited, the statement gets error 1210, "is running; stop it first".

**Cause,** from reading the code. `RemoveNode` needs `is_down`, and neither accepts nor waits for a node that `is_stopping`.

**Test.** No test shows this bug yet.

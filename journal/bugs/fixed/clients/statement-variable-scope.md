# SET_VAR hints were ignored

**Found by** the independent model-run test of clients and connectors.

**Symptom.** `SET_VAR(time_zone = ...)` had no effect. `max_execution_time` also ended `SET` and `DO`.

**Cause.** Only `MAX_EXECUTION_TIME` was read from hints, and every plan without a write counted as a `SELECT`.

**Fix.** Hints assign the variables for their statement. Error 1235 would have been less code, but would have refused
statements that work. Each data statement is searched for `/*+`.

**Test.** `SystemVariableTest.HintAssignsAVariableForOneStatement` and `MaxExecutionTimeEndsOnlySelect`.

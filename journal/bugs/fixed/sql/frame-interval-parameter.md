# A parameter as the INTERVAL of a window frame was refused

**Found by** the independent model-run test of query rewrites.

**Symptom.** Preparing `OVER (ORDER BY created RANGE INTERVAL ? DAY PRECEDING)` gave error 3586.

**Cause.** `BindIntervalBound` needs a constant to check that the amount is not negative.

**Fix.** The parameter's value is bound as a constant. Such a statement is planned for each execution.

**Test.** `tests/sql/answers/frame_parameters.test`.

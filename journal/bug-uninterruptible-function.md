# Function calls ran for minutes and occupied all compute threads

**Found by** the independent model-run test of limits.

**Symptom.** Eight `JSON_CONTAINS` calls on arrays of 400 kB survived `KILL`, and blocked every statement over 2 KiB.

**Cause.** The comparison is quadratic, and a step on a compute thread cannot be interrupted.

**Fix.** As for `LIKE`, the steps have a limit (error 3699). So have the character sets of a regular expression (error
3700). `KILL` still takes effect only after the call.

**Test.** `tests/cluster/test_function_limits.py`.

# A read of gtid_executed ignored KILL

**Found by** an independent model-run test of crashes, hangs and stalls.

**Symptom.** While a pair was down, `SELECT @@gtid_executed` and `SHOW VARIABLES` waited for 30 s, despite `KILL` and
`max_execution_time`.

**Cause.** The callback in `FindLastGtidNumber` only yielded. It runs during planning, before the session has its deadline.

**Fix.** It tests for an interruption, and for the deadline of `max_execution_time` in a `SELECT`.

**Cost.** None.

**Tests.** `test_read_of_gtid_executed_obeys_max_execution_time`.

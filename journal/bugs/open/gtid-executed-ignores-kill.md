# A read of gtid_executed ignores KILL (open)

**Found by** an independent model-run test of crashes, hangs and stalls.

**Symptom.** While a pair is down, `SELECT @@gtid_executed` and `SHOW VARIABLES` wait for 30 s, despite `KILL` and
`max_execution_time`.

**Cause,** from reading the code. The callback in `FindLastGtidNumber` only yields, and omits `Session::CheckInterrupt`.

**Test.** `test_read_of_gtid_executed_obeys_max_execution_time` in `tests/cluster/recovery/test_lost_pair.py` is expected to
fail.

# A MySQL replica computes other values for a row with two UTC offsets (open)

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** A session with `time_zone = 'Europe/Berlin'` writes a row whose generated columns convert one `TIMESTAMP` in January and
one in July. The replica stores other values, without an error.

**Cause.** The log has one fixed offset for each row, and none reproduces both values. A fix needs the writer's named zone in the
commit record, and time zone tables on the replica.

**Test.** `test_replica_keeps_local_dates[two-offsets]` in `tests/cluster/binary_log/test_mysql_replica.py` is expected to fail.

# MySQL computes STORED columns again when it copies a table (open)

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** A session with `time_zone = '+09:00'` writes a row with `DATE(created) STORED`. After `ALTER TABLE ... MODIFY` of another
column, a MySQL replica has the day in UTC, and Twinleaf the former one. A channel's table differs in the same way if the source
runs that change in another time zone than the writer had. Neither stops.

**Cause.** With `ALGORITHM = COPY`, MySQL computes all `STORED` columns in the time zone of the `ALTER TABLE`. Twinleaf keeps their
values. Neither log says which algorithm MySQL uses. Logging the session's time zone would help only if all writers had it too.

**Tests.** `test_replica_keeps_local_dates[rebuild]` in `tests/cluster/binary_log/test_mysql_replica.py` and
`test_stored_column_is_equal_after_a_rebuild_in_another_time_zone` in `tests/cluster/binary_log/test_channel_differences.py` are
expected to fail.

# The binary log omitted a dump whose GTIDs are a comment

**Found by** an independent model-run test of [the fix of `sql_log_bin`](sql-log-bin-has-no-effect.md), which caused it. No release had the bug.

**Symptom.** The manual loads some shards with `mysqldump --set-gtid-purged=COMMENTED`. Such a dump did not reach the replicas, which
reported no error.

**Cause.** The dump sets `sql_log_bin = 0`, and only an assignment of `gtid_purged` in the same session turned the logging on again.

**Fix.** mysqldump's assignment, which is recognized by its spelling and by `@MYSQLDUMP_TEMP_LOG_BIN`, leaves the logging on.

**Cost.** To keep a dump out of the log, make it with `--set-gtid-purged=OFF`, and set `sql_log_bin = 0` before the load.

**Test.** `test_log_has_the_rows_of_a_dump_whose_gtids_are_a_comment`.

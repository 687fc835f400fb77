# The binary log ignored sql_log_bin

**Found by** the [audit of statements without an effect](../../../design/statements-without-effect.md).

**Symptom.** The writes of a session with `sql_log_bin = 0` reached the binary log, and so its replicas.

**Cause.** The variable was only stored. The binary log is computed from the logs of the leaves, which have every commit.

**Fix.** The session's write programs name an unused table id, which so reaches the prepared state and the commit record of every
branch. Its schema jobs and their logged changes have a flag. Readers skip both. A session that sets `gtid_purged`, as a dump does, is
logged again: MySQL refuses a replica that lacks those GTIDs, while this log would silently omit the rows.

**Cost.** With the log on, the assignment needs `SUPER` and no open transaction, as in MySQL. It needs cluster version 6.

**Tests.** `test_log_omits_the_writes_of_a_session_without_sql_log_bin`, `test_sql_log_bin_applies_to_loads`,
`test_log_has_the_rows_of_a_dump` and `test_sql_log_bin_needs_super_and_no_transaction`.

# The binary log ignores sql_log_bin (open)

**Found by** the [audit of statements without an effect](../../design/statements-without-effect.md).

**Symptom.** The writes of a session with `sql_log_bin = 0` reach the binary log, and so its replicas.

**Cause.** The variable is only stored. The binary log is computed from the logs of the leaves, which have every commit.

**Test.** `test_log_omits_the_writes_of_a_session_without_sql_log_bin` is expected to fail.

# A table name forged a log line

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** After `FORCE`, a line feed in a table's name started a line of its own in the master's log.

**Cause.** The detail of an event was written without escapes. So are the names and error messages in other log statements.

**Fix.** The event's detail is quoted, and the log's sink escapes line ends in every message except a crash report.

**Cost.** None.

**Test.** `test_name_starts_no_line_of_the_log` failed without the fix.

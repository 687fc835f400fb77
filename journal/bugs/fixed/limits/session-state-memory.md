# The state of idle connections was not counted

**Found by** the model-run code review, and confirmed by the independent model-run test of privileges, crashes and
memory.

**Symptom.** 3,000 connections with 240 kB of variables took 834 of 512 MiB.

**Cause.** Up to 256 KiB of each kind of state was exempt. Savepoints, system variables and the last error were not
counted at all.

**Fix.** Variables count from 4 KiB, and cursors and savepoints from 16 KiB. A system variable has at most 4 KiB, and an
error message 8 KiB. Prepared statements always count. A thread keeps one copy of equal texts, and charges it once.
While all of them take less than a quarter of the budget, a connection gets 256 KiB even if other clients have used up
the rest.

**Failed attempts.** Charging each connection for its texts filled the budget with an ordinary pool. Without a cap on
their sum, idle statements made every statement over 2 KiB wait and fail, so they get three quarters.

**Test.** `test_variables_of_idle_connections_keep_to_the_limit`,
`test_prepared_statements_of_idle_connections_keep_to_the_limit`, `test_equal_prepared_texts_count_once`,
`test_session_keeps_no_long_setting_or_error_message` and `HeavyStatementTest.SavepointsCountAgainstTheBudget`.

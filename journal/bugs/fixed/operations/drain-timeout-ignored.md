# The drain timeout did not end some transactions

**Found by** the independent model-run test of clients and connectors.

**Symptom.** With an unread result, a stalled load or a long batch, row locks stayed until the exit.

**Cause.** Waits for the client ignore an interruption, and one between two statements was dropped.

**Fix.** After the timeout, a connection that waits for its client is closed. An interruption lasts for the whole
command, so `KILL QUERY` also ends a batch.

**Test.** `test_drain_timeout_ends_a_statement_that_waits_for_its_client`.

# The state of idle connections was not counted

**Found by** the model-run code review, and confirmed by the independent model-run test of privileges, crashes and
memory.

**Symptom.** 3,000 connections with 240 kB of variables took 834 of 512 MiB.

**Cause.** Up to 256 KiB of each kind of state was exempt.

**Fix.** Variables count from 4 KiB and cursors from 16 KiB, without the reserve of short statements.

**Open** for prepared statements. Counting them from 16 KiB was undone: an independent model-run test of the fix showed
that a pool's connections were each charged for texts that they share, and filled the budget. The text must be charged once.
`test_prepared_statements_of_idle_connections_keep_to_the_limit` is expected to fail.

**Test.** `test_variables_of_idle_connections_keep_to_the_limit`.

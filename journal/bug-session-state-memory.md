# The state of idle connections was not counted

**Found by** the model-run code review, and confirmed by the independent model-run test of privileges, crashes and
memory.

**Symptom.** 3,000 connections with 240 kB of variables took 834 of 512 MiB.

**Cause.** Up to 256 KiB of each kind of state was exempt.

**Fix.** Variables count from 4 KiB, and prepared statements and cursors from 16 KiB.

**Test.** `test_variables_of_idle_connections_keep_to_the_limit`.

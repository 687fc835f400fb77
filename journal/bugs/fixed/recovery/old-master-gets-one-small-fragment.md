# A master of release 0.4.0 listed fewer rows in doubt once its leaves were upgraded

**Found by** an independent model-run test of the report of large transactions. No release has the bug.

**Symptom.** `FORCE` listed 209 rows of a spilled branch in doubt, where release 0.4.0 alone lists 3,332.

**Cause.** The leaf sent a small first fragment instead of 8 MiB, and such a master never requests a second one.

**Fix.** A master that reads all fragments sets `first_write_index` in its first request too. Any other gets 8 MiB, as before.

**Test.** `SpilledTransactionTest.PreparedBranchIsFragmentedOnlyOnRequest`.

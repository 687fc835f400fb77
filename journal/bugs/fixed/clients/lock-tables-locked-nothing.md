# LOCK TABLES locked nothing

**Found by** the independent model-run test of dump tools.

**Symptom.** `mydumper --lock-all-tables` exited with 0 and wrote an inconsistent dump, in 109 of 109 dumps during transfers.

**Cause.** `LOCK TABLES ... READ` started a snapshot for its own connection and returned a warning. That suffices for mysqldump, but
mydumper locks on one connection and starts its snapshots on several others.

**Fix.** [Real table locks](../../../design/table-locks.md). None of 115 dumps has a wrong total now.

**Tests.** `tests/clients/test_parallel_dump.py`, and those that the design entry lists.

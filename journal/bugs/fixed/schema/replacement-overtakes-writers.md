# TRUNCATE, DROP and RENAME overtook older writers

**Found by** independent model-run tests of schema jobs and of the interactions of features.

**Symptom.** While `TRUNCATE` waited for an open writer, a locking read already saw the empty table, and the writer then
committed without its row. An aggregator that lagged behind the master stored acknowledged rows in the former storage.

**Cause.** A job published its step and fenced the former version afterwards. Both versions were usable meanwhile, although
they gave one name different storage, columns or queries.

**Fix.** `FinishJob()` compares adjacent versions of every job, and marks such a step. Statements wait for the fence of a
marked step, and raise its barriers themselves if the master does not. A reversible step before it waits for the writers
and takes the table lock, so that this wait is short. The job reserves its names meanwhile.

A version that is closed to all statements, before the new one, was rejected: only a master could end it. Waiting for the
fence alone would make plain reads queue behind an idle transaction.

**Cost.** These statements have one more catalog version and three more rounds over the partitions for each table. They
delay new writers for up to 0.1 s, or [longer if transactions keep overlapping](overlapping-writers-starve-drop.md).
They have no effect while a pair is lost. The reversible step needs cluster version 6.

**Test.** `ReplacementTest` and `CutoverTest` in `tests/simulation/aggregator/cutover_test.cc`. Every simulated cluster checks each pair of
adjacent catalog versions with `CheckAdjacentSchemaVersions`.

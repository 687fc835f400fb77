# gtid_purged refused tagged GTIDs and long sets


**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** A tagged GTID stops a channel, and `gtid_purged` refuses it with error 1772, so it cannot be skipped. `gtid_purged`
also refuses the dump that brings the 82nd server UUID.

**Cause.** `GtidSet::Parse` knows no tags. The limit of 4,096 bytes for a global variable applies to
`gtid_purged`, which only grows.

**Fix.** `GtidSet` has tags in its text and binary forms, and a channel applies tagged transactions. `gtid_purged` holds 256
KiB, and sessions keep no copy of it. Release 0.4.0 can read neither, so both need cluster version 6.

**Cost.** None.

**Tests.** `test_tagged_transactions_are_applied_once_and_can_be_skipped` and
`test_gtid_purged_accepts_the_sets_of_many_servers`.

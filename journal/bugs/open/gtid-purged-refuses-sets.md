# gtid_purged refuses tagged GTIDs and long sets (open)

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** A tagged GTID stops a channel, and `gtid_purged` refuses it with error 1772, so it cannot be skipped. `gtid_purged`
also refuses the dump that brings the 82nd server UUID.

**Cause,** from reading the code. `GtidSet::Parse` knows no tags. The limit of 4,096 bytes for a global variable applies to
`gtid_purged`, which only grows.

**Test.** `test_gtid_purged_accepts_a_set_of_mysql` in `tests/cluster/binary_log/test_channel_differences.py` is expected to
fail.

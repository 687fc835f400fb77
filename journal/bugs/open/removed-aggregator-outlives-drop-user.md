# A dropped account runs a statement through a removed aggregator (open)

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** An aggregator was paused and removed, and `DROP USER` then succeeded without a warning. When the aggregator resumed,
each open session of that account ran one statement.

**Cause,** from reading the code. An account statement waits only for the aggregators of the map, and leaves still serve a removed
node.

**Test.** `test_dropped_account_reads_nothing_through_a_removed_aggregator` is expected to fail.

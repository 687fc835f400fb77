# A dropped account ran a statement through a removed aggregator

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** An aggregator was paused and removed, and `DROP USER` then succeeded without a warning. When the aggregator resumed,
each open session of that account ran one statement.

**Cause.** An account statement waits only for the aggregators of the map, and leaves still serve a removed
node.

**Fix.** A leaf starts no call of a node that its map lists as removed, and answers with error 1213. `REMOVE AGGREGATOR` returns
once every node that answers has the new map.

**Test.** `test_dropped_account_reads_nothing_through_a_removed_aggregator`.

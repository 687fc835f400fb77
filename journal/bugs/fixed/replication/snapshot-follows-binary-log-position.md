# Debezium's snapshot was later than its position

**Found by** an independent model-run test of client libraries and connectors, which replayed the statements of Debezium without
running it.

**Symptom.** Debezium before 3.2 reads `information_schema` and the position under the global read lock, and unlocks. Its
snapshot then had later rows, which also arrived from the binary log.

**Cause.** MySQL starts a transaction's snapshot at a query of `information_schema`. Twinleaf started it at the first read of a
table.

**Fix.** Such a query starts the snapshot while the session holds the global read lock. Without the lock it does not, so that
diagnostic queries still need no partition.

**Cost.** None.

**Tests.** `test_snapshot_of_debezium_has_the_rows_of_its_position`.

# Debezium's snapshot is later than its position (open)

**Found by** an independent model-run test of client libraries and connectors, which replayed the statements of Debezium without
running it.

**Symptom.** Debezium before 3.2 reads `information_schema` under the global read lock, reads the position, and unlocks. Its
snapshot then has later rows, which also arrive from the binary log.

**Cause,** from reading the code. MySQL starts a transaction's snapshot at a query of `information_schema`. Twinleaf starts it
at the first read of a table, after `UNLOCK TABLES`.

**Test.** `test_snapshot_of_debezium_has_the_rows_of_its_position` in `tests/cluster/binary_log/test_positions.py` is expected
to fail.

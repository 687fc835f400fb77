# A channel misses some differences between its tables and the source's (open)

**Found by** a review of the fixes for [column types](../fixed/replication/channel-ignores-column-types.md) and
[cascades](../fixed/replication/channel-runs-cascades-that-source-lacks.md).

**Symptom.** If a table differs from the source's, a channel can store other rows without an error:

- The members of an `ENUM` or `SET`, or two columns of one type, have another order because the table was defined or altered by
  hand in Twinleaf, and the source has `binlog_row_metadata = MINIMAL`.
- The child of an InnoDB table is a MyISAM table at the source, and has a cascading key in Twinleaf that was made by hand or by
  release 0.4.0.

**Cause.** MySQL logs members and column names only with full metadata, and a channel's account cannot read the source's
definitions. A MySQL replica has the same gap. A transaction's engine is inferred from the tables that it writes. A refusal
would stop every channel with an `ENUM` under MySQL's default settings.

**Tests.** `test_table_that_was_created_with_another_order_stops_the_channel` in
`tests/cluster/binary_log/test_channel_differences.py` and `test_channel_keeps_the_rows_of_a_myisam_child` in
`tests/cluster/binary_log/test_known_differences.py` are expected to fail.

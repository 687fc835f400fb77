# A channel dropped the rows of an XA transaction

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** With `IGNORE_SCHEMA_CHANGES = 1`, a channel committed the GTID of an XA transaction without its rows.

**Cause.** Every statement outside `BEGIN` counted as a whole transaction, so `XA START` was ignored as a schema change. `ALTER
TABLE ... TRUNCATE PARTITION` was ignored likewise.

**Fix.** The decoder refuses XA statements before their GTID is committed. The option omits only `CREATE`, `ALTER`, `DROP` and
`RENAME`, and no statement that changes the rows of a partition.

**Cost.** None.

**Tests.** `test_xa_transaction_stops_the_channel_before_its_gtid` and `test_ignored_truncation_of_a_partition_stops_the_channel`.

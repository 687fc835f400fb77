# A newer dump made a channel skip the rows of tables that were empty

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One database was loaded from a dump in which all of its tables were empty, and another one from a later dump of the
same source. The rows that the first database got between the dumps never arrived.

**Cause.** A newer dump is accepted if no table has a row. When it sets its position, nothing tells which tables it covers.

**Fix.** The dump stores the ids of the existing tables in the catalog. `START REPLICA` fails with error 3546 if one of them still
exists and is empty, unless a dump without definitions has filled another table of its database. The error names the statement that
confirms the position.

**Cost.** An empty table that belongs to no source needs that confirmation after a repeated dump. The check needs cluster version 6.

**Tests.** `test_newer_dump_does_not_make_a_channel_skip_rows_of_empty_tables` and
`test_operator_can_confirm_that_an_older_table_lacks_no_rows`.

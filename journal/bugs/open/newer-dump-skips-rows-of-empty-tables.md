# A newer dump makes a channel skip the rows of tables that were empty (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One database is loaded from a dump in which all of its tables are empty, and another one from a later dump of the
same source. The rows that the first database got between the dumps never arrive.

**Cause.** `CheckDumpPosition` accepts a newer dump if no table has a row. When the dump sets its position, nothing tells which
tables it covers. A refusal for any existing table would also refuse a dump with `--no-create-info` after one with `--no-data`.

**Test.** `test_newer_dump_does_not_make_a_channel_skip_rows_of_empty_tables` in `tests/cluster/binary_log/test_migration.py` is
expected to fail.

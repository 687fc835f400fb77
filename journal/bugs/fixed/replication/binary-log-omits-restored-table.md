# The binary log omitted the rows of RESTORE TABLE

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** The log created a table whose name ends with a space and renamed it, without any row. A MySQL replica stopped at that
name.

**Cause.** `FindVisibleTable` hid only the tables of internal databases, so the reader never saw the table being published.

**Fix.** It also hides internal table names, if the last schema change has cluster version 6. Earlier parts of the log keep their
bytes.

**Cost.** It takes effect after `FINALIZE UPGRADE`.

**Tests.** `test_restored_table_has_its_rows`.

# The events of a forced recovery showed table names to everybody

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** After `FORCE`, the HTTP port and `SHOW CLUSTER EVENTS` of any account named databases, tables and keys.

**Cause.** Each warning of the repair is stored as an event, and neither output filtered it.

**Fix.** Both outputs replace the detail of such an event, also of one that is already stored, unless the reader has `SELECT` on `*.*`.

**Cost.** Other accounts read `information_schema.DATA_LOSS`, which filters by table.

**Test.** `ForcedTransactionTest.ReportNamesEachTableAndTheIntervalDurably` failed without the fix.

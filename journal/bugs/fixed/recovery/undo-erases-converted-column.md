# The undo statements of FORCE erased columns that were converted later

**Found by** an independent model-run test of schema changes during forced recoveries.

**Symptom.** Cut transactions changed `note`, and `ALTER TABLE` then converted `price`. Their undo statements and row images set `price` to NULL.
After a change of keys, they had the former column names, and they assigned generated columns.

**Cause.** The report decoded a logged row with one definition, in which a converted column has a new id.

**Fix.** `ReportedTables` repeats the later rewrites with the repair's `RowUpgrader`, and formats every statement for the present definition.

**Cost.** A row that lacks a later generated number or random value has no image and no undo statement, because no correct one exists.

**Tests.** `UndoStatementTest.RowsFollowLaterSchemaChanges` and `RowWithoutALaterRandomValueHasNoImage`.

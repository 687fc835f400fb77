# An undo statement changed the decimal numbers of a JSON column

**Found by** an independent model-run test of client histories and forced recoveries.

**Symptom.** `{"total": 12345678901234567.89}` became `{"total": 1.2345678901234568e16}`, although the cut transaction had changed only
another column.

**Cause.** The statement assigned every column, and a document as text, whose numbers parse as doubles.

**Fix.** An `UPDATE` assigns only the changed columns. Statements and row images build a document with decimals, dates or times from
typed expressions.

A [later fix](undo-changes-types-of-json-scalars.md) covers the other types.

**Test.** `UndoStatementTest.JsonDocumentsKeepTheTypesOfTheirScalars` failed without the fix.

# An undo statement changes the type of a JSON `TIMESTAMP` outside the range in UTC (open)

**Found by** an independent model-run test of undo statements.

**Symptom.** A document stores the text of a `TIMESTAMP` in the time zone of its writer, such as `1969-12-31 19:00:01`. If that text is
no valid `TIMESTAMP` in UTC, an undo statement restores it with the `JSON_TYPE` `DATETIME`. The text and all comparisons are unchanged.

**Cause.** Only a column has the type `TIMESTAMP`, and undo statements run with `time_zone = '+00:00'`, in which no column can hold that text.

From reading the code, a binary scalar that a MySQL source has sent with a field type that no column here produces, such as that of a
geometry, keeps its bytes but gets the field type of `VARBINARY`.

**Why it is open.** The [fix for the other scalars](../fixed/recovery/undo-changes-types-of-json-scalars.md) uses all that SQL can
express. The rest needs a new function that builds a scalar from a type and a text.

**Test.** `UndoStatementTest.JsonTimestampOutsideTheUtcRangeKeepsItsValue` has an expected failure for the type.

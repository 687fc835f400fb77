# An undo statement changed the types of binary, `TIMESTAMP` and integer scalars in JSON

**Found by** the author of the [fix for decimals](undo-changes-json-numbers.md), and, for integers, by an independent model-run test of
that fix.

**Symptom.** In a document that the statement assigned, `JSON_TYPE` changed from `BLOB` or `BIT` to `STRING`, from `TIMESTAMP` to
`DATETIME`, and between `INTEGER` and `UNSIGNED INTEGER`. Row images had the same fault.

**Cause.** No literal has the SQL type of most of these scalars, and JSON text gives an integer a signedness by its size.

**Fix.** `FormatJsonExpression` uses a cast where one exists, and otherwise a column of `JSON_TABLE` that has the type.
[Some scalars](undo-changes-type-of-json-timestamp.md) needed a new function.

**Cost.** A `TIMESTAMP` scalar takes about 190 bytes of the statement instead of 55. An aggregator with 512 MiB ran the statement for a
document with 2,000 of them, and refused that for 25,000 with error 1041.

**Test.** `UndoStatementTest.AssignedJsonDocumentsKeepScalarsFromColumnsOfEveryType` failed without the fix.

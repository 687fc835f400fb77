# An undo statement changed the type of a JSON `TIMESTAMP` outside the range in UTC

**Found by** an independent model-run test of undo statements.

**Symptom.** A scalar such as `1969-12-31 19:00:01` came back with the `JSON_TYPE` `DATETIME`. A binary scalar of a MySQL source, such as a
geometry, got the field type of `VARBINARY`.

**Cause.** No expression yields these scalars under `time_zone = '+00:00'`.

**Fix.** The statement uses the new function `TWINLEAF_JSON_SCALAR` for them. The binder replaces it with a constant, so the leaves need not
know it.

**Cost.** An aggregator of release 0.4.0 cannot run such a statement.

**Test.** `UndoStatementTest.JsonTimestampOutsideTheUtcRangeKeepsItsValueAndType` and `JsonScalarOfAGeometryKeepsItsFieldType`.

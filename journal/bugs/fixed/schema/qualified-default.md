# A default with a table qualifier failed after a rename

**Found by** the independent model-run test of clients and connectors.

**Symptom.** With `DEFAULT (items.price * 2)`, INSERT got error 1054 after RENAME TABLE.

**Cause.** The stored expression kept the qualifier.

**Fix.** It is stored without one. Renaming or copying a table removes those that earlier releases stored.

**Test.** `SchemaJobTest.ADefaultWithAQualifiedColumnSurvivesARename`.

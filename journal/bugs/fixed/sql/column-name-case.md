# Column names ignored case only for ASCII letters

**Found by** the independent model-run test of clients and connectors.

**Symptom.** `DELETE ... WHERE Код IN (SELECT Код FROM retired)` deleted all rows, because `retired` spells the column
`код`.

**Cause.** `AreNamesEqual` folded only ASCII letters, so the name denoted the outer column.

**Fix.** It folds all letters. If a table has both spellings, each still denotes its own column.

**Test.** `ColumnNameTest`.

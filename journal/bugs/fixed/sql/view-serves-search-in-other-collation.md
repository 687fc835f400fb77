# A materialized view or an index answered LOCATE() in the wrong collation

**Found by** an independent model-run test of the [fix for the connection's collation](views-and-indexes-ignore-connection-collation.md), which
caused the case of views.

**Symptom.** With `utf8mb4_bin`, the query `WHERE LOCATE('B', TO_BASE64(token)) = 0` lost rows once a materialized view grouped by that
expression. So did a filter of the view itself, and the same queries with `FIELD()`.

**Cause.** The match derived the collation of a search from all its arguments, so the literal seemed to supply `utf8mb4_bin`. But `LOCATE()`,
`INSTR()` and `FIELD()` take it from one argument, and `LIKE` and the regular expressions from the first two.

**Fix.** `FindComparisonCollation` uses only those arguments.

**Cost.** Such a query reads the table.

**Test.** `CreatedTextTest.SearchWithAnUncomparedArgumentKeepsTheCollationOfTheConnection`.

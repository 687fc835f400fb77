# A text that was cut from a numeric variable became latin1

**Found by** an independent model-run test of the [fix for cut dates](variable-of-cut-date.md), which caused it.

**Symptom.** With another connection collation than the default, `@initial := LEFT(@previous, 1)` gave `?` for a Cyrillic letter if the statement
had initialized `@previous` with 0. `SET @digit = LEFT(@number, 1)` gave a variable that got error 1267 beside such a letter.

**Cause.** `FindVariableCollation` took a variable with a number for a number. In MySQL, it has the connection's character set.

**Fix.** A user variable counts as any other text.

**Cost.** None.

**Test.** `tests/sql/answers/connection_collation.test`.

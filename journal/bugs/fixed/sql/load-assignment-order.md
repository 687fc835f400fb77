# LOAD DATA ran SET in the order of the columns

**Found by** an independent model-run test of applications and their files.

**Symptom.** `SET net = (@net := ...), gross = @net * 1.2` gave `gross` the value of the previous row. An assignment to the variable of a
field was lost.

**Cause.** The assignments were outputs of a query, by position, and each read of the variable of a field was replaced by the field.

**Fix.** They are steps that fill the row in order (`plan::Insert::row_steps`). A variable that `SET` assigns starts each row with its
field. `VALUES` keeps its order whenever a value depends on it.

**Cost.** If `SET` assigns a variable, its subqueries run row by row.

**Test.** `LoadDataTest.RunsAssignmentsFromLeftToRight`.

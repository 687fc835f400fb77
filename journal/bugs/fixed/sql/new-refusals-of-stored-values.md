# Two statements that release 0.4.0 accepted were refused

**Found by** an independent model-run test of the fixes of stored values.

**Symptom.** `MODIFY` of a key column from `DEFAULT (e)` to `AS (e) STORED` got error 1235. `LOAD DATA ... CHARACTER SET binary` into a
`latin1` column got error 1366 for a non-ASCII field, with `SET c = IF(@v = '', @v := 'none', @v)`.

**Cause.** No job can generate other values for a key column, and the planner did not ask whether they would differ. The variable took the
type of the assigned literal, although a row could skip the assignment and keep its bytes.

**Fix.** The job tests that each row has the value of the expression, and then keeps the column. Only differing values get error 1235; release
0.4.0 kept them, which was wrong. A field's variable keeps its type after the assignment of an ASCII constant. After that of another text,
bytes that are not UTF-8 still get error 1366, because one type cannot describe both values.

**Cost.** That `MODIFY` reads the rows once.

**Test.** `tests/sql/answers/stored_values.test` and `LoadDataTest.AVariableKeepsItsBytesIfARowSkipsTheAssignmentOfAText`.

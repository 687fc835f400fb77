# The checks of LOAD DATA miss some values of SET (open)

**Found by** a review of the fixes for [dates](../fixed/sql/load-date-through-variable.md) and [invalid
text](../fixed/sql/load-replaced-invalid-text.md); these cases were not run.

**Symptom.** A date in an ambiguous order, or invalid text that a function replaces, gives no error if the value contains a
subquery or passes through another user variable. Neither does a date that `SET` rearranges, as with `REPLACE()`.

**Cause,** from reading the code. The checks follow a field only through its own variable and through known functions.

**Test.** No test shows this bug yet.

# LOAD DATA read a field as a number after a conditional assignment

**Found by** an independent model-run test of the fixes to stored values, before their release.

**Symptom.** With `SET a = IF(@a = '', @a := 0, @a), b = @a`, the field `007` was stored as `7`, and `1.5` got error 1292.

**Cause.** Since [assignments to a field's variable take effect](load-assignment-order.md), later reads had the type of the assigned value,
also in the rows that skipped the assignment.

**Fix.** The variable of a field remains a string, as in MySQL.

**Test.** `LoadDataTest.AVariableKeepsItsFieldIfARowSkipsTheAssignmentOfANumber`.

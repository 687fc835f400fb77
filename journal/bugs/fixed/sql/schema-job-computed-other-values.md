# ALTER TABLE computed other generated values than INSERT

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** Existing rows got rounded quotients, and a generated copy of a column was converted by the rules of `MODIFY`.

**Cause.** The job and the repair after `FORCE` rounded before the assignment, and took every expression that is one column for a
conversion.

**Fix.** Both call `EvaluateForColumn`. They and the writers bind through `BindTransitionalValue`, which tells a copy from a conversion.

**Cost.** None is known. The stored definitions are unchanged.

**Test.** `tests/sql/answers/stored_values.test` and `test_write_path_stores_the_values_of_mysql`.

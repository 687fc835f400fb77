# Two statements that release 0.4.0 accepted are refused (open)

**Found by** an independent model-run test of the fixes of stored values.

**Symptom.** `MODIFY` of a key column from `DEFAULT (e)` to `AS (e) STORED` gets error 1235. Release 0.4.0 accepted it without
computing the values. `LOAD DATA ... CHARACTER SET binary` into `latin1` columns gets error 1366 for a non-ASCII field if `SET`
conditionally assigns text to the field's own variable.

**Cause,** from reading the code. The values of a generated column in a primary, shard or foreign key cannot be computed again.
The second refusal has no diagnosis.

**Test.** No test shows this bug yet.

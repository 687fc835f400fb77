# UPDATE ... SET g = DEFAULT does not compute a generated column again (open)

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** A stored column `AS (DATE(created_at))` depends on the writer's time zone. In another zone,
`UPDATE t SET g = DEFAULT` computes it again in MySQL, and changes nothing in Twinleaf.

**Cause,** from reading the code. `TargetWriter::UpdateRow` returns before it computes the generated values if no other column
has changed.

**Test.** `test_result_equals_that_of_mysql` in `tests/differential/test_open_differences.py` is expected to fail.

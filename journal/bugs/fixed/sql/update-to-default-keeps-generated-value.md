# UPDATE ... SET g = DEFAULT did not compute a generated column again

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** A stored column `AS (DATE(created))` depends on the writer's time zone. In another zone, `UPDATE t SET g = DEFAULT` and
`SET created = created` compute it again in MySQL, and changed nothing in Twinleaf.

**Cause.** `TargetWriter::UpdateRow` returned before it computed the generated values if no other column had changed.

**Fix.** It computes those that the statement affects, and then decides whether the row has changed.

**Cost.** An update that changes nothing evaluates those expressions.

**Test.** `tests/sql/answers/stored_values.test`.

# Writing back an unchanged JSON document counted as a change

**Found by** the independent model-run test of values and writes.

**Symptom.** The row counted as changed, and got a new `ON UPDATE` time.

**Cause.** The comparison included the marker of a `DECIMAL`, which the text of a client lacks.

**Fix.** Documents that print alike and compare as equal are unchanged.

**Test.** `tests/sql/answers/dependent_values.test`.

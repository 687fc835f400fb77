# The negation of an unsigned parameter got error 1690

**Found by** the differential test with prepared statements.

**Symptom.** `n + -?` with a signed column failed for every positive value that the client sent as an unsigned integer.

**Cause.** MySQL gives that error only if it has derived an unsigned type for the parameter. The coercion rule tested the type that was sent.

**Fix.** With a signed derived type, the binder subtracts the parameter from zero with a signed result.

**Cost.** None.

**Test.** `tests/differential/test_negated_parameters.py`.

# After an error of long data, a prepared statement stored a DOUBLE as an integer

**Found by** an independent model-run test of drivers and connectors.

**Symptom.** Connector/C bound new parameter types, and that execution got error 1153 for its long data. The next one stored 4612811918334230528.00 for 2.5.

**Cause.** A driver sends new types only once, and an execution with invalid long data did not read them.

**Fix.** The parameters are read in any case.

**Test.** `PreparedStatementTest.FailedExecutionKeepsItsParameterTypes` failed without the fix.

# NOW() changed within a load

**Found by** the independent model-run test of clients and connectors.

**Symptom.** `SET loaded_at = NOW(6)` stored three values for one file.

**Cause.** Each batch read the clock.

**Fix.** The session reads it once for each statement.

**Test.** `SessionTest.AllBatchesOfALoadHaveOneStatementTime`.

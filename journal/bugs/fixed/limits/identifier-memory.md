# Identifiers had no length limit

**Found by** the independent model-run test of privileges, crashes and memory.

**Symptom.** An alias of 5 MB took over 1 GiB.

**Cause.** The planner copies an alias for each column, and the names of savepoints and prepared statements were not
counted.

**Fix.** An identifier has at most 1,024 bytes, which holds MySQL's longest. Stored views are exempt.

**Test.** `test_long_identifiers_are_refused`.

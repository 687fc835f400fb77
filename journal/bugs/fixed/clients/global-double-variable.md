# SET GLOBAL stored the bits of a double

**Found by** the independent model-run test of clients and connectors.

**Symptom.** `long_query_time = 2` read back as 4.6e18.

**Cause.** The stored bits were decoded as an integer.

**Fix.** They are decoded by the variable's type, which also repairs stored values. A global `timestamp` would then have
stopped every session's clock, so it gets error 1228 as in MySQL, and a stored one is ignored.

**Test.** `SystemVariableTest.GlobalValueKeepsItsFraction`.

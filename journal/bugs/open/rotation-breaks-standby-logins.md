# A rotation of the source's secret breaks the logins of its standby (open)

**Found by** an independent model-run test of upgrades and the operator's procedures.

**Symptom.** After a rotation on the source alone, neither `SHOW STANDBY STATUS` nor `PROMOTE STANDBY` reports anything. Logins
without TLS to the promoted standby get error 3159.

**Cause,** from reading the code. The promotion copies the password verifiers, and never compares the fingerprints of their keys
with its own secrets. `RESTORE ... WITH ACCOUNTS` does not either.

**Test.** No test shows this bug yet.

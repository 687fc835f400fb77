# A standby refuses logins without TLS after only its source has rotated the secret (open)

**Found by** an independent model-run test of upgrades and the operator's procedures. The condition is [reported](../fixed/archive/rotation-breaks-standby-logins.md).

**Symptom.** A login without TLS to the promoted standby gets error 3159.

**Cause.** The password verifier is encrypted with a secret that the standby does not have.

**Test.** The login in `StandbyTest.ReportsPasswordsThatAreEncryptedWithAnotherSecret` is expected to fail.

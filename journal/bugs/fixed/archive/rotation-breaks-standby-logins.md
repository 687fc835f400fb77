# A rotation of the source's secret broke the logins of its standby without a report

**Found by** an independent model-run test of upgrades and the operator's procedures.

**Symptom.** After a rotation on the source alone, neither `SHOW STANDBY STATUS` nor `PROMOTE STANDBY` reported anything. Logins
without TLS to the promoted standby got error 3159.

**Cause.** Only `START STANDBY` compared the keys of the password verifiers with its own secrets, and the steps of the rotation did not
mention standbys.

**Fix.** The steps include the standbys' nodes. The status, the promotion and `RESTORE ... WITH ACCOUNTS` name an account whose
verifier they cannot decrypt, and the remedy. A cluster cannot decrypt a verifier without the secret.

**Cost.** `SHOW STANDBY STATUS` reads the last recovery point, for at most 3 s.

**Test.** `StandbyTest.ReportsPasswordsThatAreEncryptedWithAnotherSecret`.

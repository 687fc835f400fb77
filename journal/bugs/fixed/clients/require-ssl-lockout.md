# REQUIRE NONE was ignored

**Found by** the independent model-run test of privileges, crashes and memory.

**Symptom.** On a cluster without TLS, `REQUIRE SSL` locked the last administrator out for good.

**Cause.** The parser discarded `REQUIRE NONE`, and the rule for the last administrator ignored TLS.

**Fix.** Both count now. A correct password without TLS gets error 3159, as the manual says; it was 1045.

**Test.** `AccountTest.RequireNoneEndsTheNeedForTls` and `KeepsAnAdministratorWhoCanLogInWithoutACertificate`.

# STOP REPLICA ignored the active roles

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** An account that had all privileges through `SET ROLE` got error 1044.

**Cause.** The internal session that fences the channel had only the default roles.

**Fix.** It has the active roles for `STOP REPLICA`. `START REPLICA` still needs them as default roles, because the running
channel has only those.

**Test.** `test_active_role_suffices_to_stop_a_channel` failed without the fix.

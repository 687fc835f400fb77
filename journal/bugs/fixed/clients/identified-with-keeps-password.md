# IDENTIFIED WITH left the old password valid

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** `ALTER USER u IDENTIFIED WITH caching_sha2_password` succeeded without an effect. MySQL replaces the password with
an empty one that has expired.

**Cause.** The plugin was only validated.

**Fix.** Twinleaf has no expired passwords. An empty one would open the account, and an unknown one could lock the last
administrator out. So the statement gets error 1235 for an account with a password, and the message names `BY`.

**Test.** `test_change_of_the_plugin_does_not_succeed_with_the_old_password` failed without the fix.

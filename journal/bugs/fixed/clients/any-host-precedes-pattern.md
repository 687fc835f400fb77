# The host % won over a pattern that starts with a wildcard

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** With `u@'%'` and a locked `u@'%.0.0.1'`, a login from 127.0.0.1 got the first account.

**Cause.** Hosts were ranked only by the position of their first wildcard.

**Fix.** `%` comes last, as in MySQL.

**Test.** `test_host_pattern_comes_before_any_host` failed without the fix.

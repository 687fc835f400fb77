# A new account locked out the last administrator

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** After `CREATE USER root@localhost`, no administrator could log in to a cluster that listens only on the loopback
address.

**Cause.** A login gets the most specific account, and the rule that keeps the last administrator ignored that.

**Fix.** While no administrator is reachable over loopback, and the hidden one cannot log in from another address, its password
still selects it. A refusal of the `CREATE USER` would break the scripts that grant the privileges next.

**Test.** `test_new_account_does_not_hide_the_last_administrator`.

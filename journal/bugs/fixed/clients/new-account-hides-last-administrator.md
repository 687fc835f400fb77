# A new account locked out the last administrator

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** After `CREATE USER root@localhost`, no administrator could log in to a cluster that listens only on the loopback
address.

**Cause.** A login gets the most specific account, and the rule that keeps the last administrator ignored that.

**Fix.** While no administrator is reachable over loopback, and none can log in from another address, the hidden one's
password still selects it. A refusal of the `CREATE USER` would break the scripts that grant the privileges next.

An independent model-run test found that the first version of the fix ignored the administrators of other addresses. It admitted
a hidden `root` without a password, whom release 0.4.0 refuses, although another administrator could log in.

**Tests.** `test_new_account_does_not_hide_the_last_administrator` and
`test_hidden_root_cannot_log_in_beside_a_remote_administrator`.

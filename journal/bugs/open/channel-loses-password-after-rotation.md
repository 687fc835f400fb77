# A running channel loses its password in a rotation of the cluster's secret (open)

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** After the rotation and one lost connection, the source answers "Access denied ... (using password: NO)" for ever,
while `Replica_SQL_Running` is `Yes`.

**Cause,** from reading the code. `ChannelRunner::StartAssignedChannels` copies the channel once for each `run_id`, which the
rotation keeps. `ApplyWhile` turns the failed decryption into an empty password.

**Test.** No test shows this bug yet.

# A running channel lost its password in a rotation of the cluster's secret


**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** After the rotation and one lost connection, the source answers "Access denied ... (using password: NO)" for ever,
while `Replica_SQL_Running` is `Yes`.

**Cause.** `ChannelRunner::StartAssignedChannels` copies the channel once for each `run_id`, which the
rotation keeps. `ApplyWhile` turns the failed decryption into an empty password.

**Fix.** Each connection reads the channel's entry again, and a stop edits the newest entry instead of storing its copy. A
failed decryption appears in `Last_IO_Error`.

**Cost.** None.

**Tests.** `test_channel_reconnects_after_a_rotation_of_the_secret`.

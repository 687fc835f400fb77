# COM_RESET_CONNECTION replaced the active roles

**Found by** an independent model-run test of clients and connectors.

**Symptom.** After `SET ROLE` and a pool's reset of the connection, the default roles are active again. MySQL 8.4 keeps the
active roles. The session gains nothing that it could not activate itself.

**Cause.** For `kResetConnection`, `ClientConnection::RunCommand` passes only the identity and the
database to the new `Session`.

**Fix.** The new session activates the roles of the former one.

**Test.** `test_reset_of_a_connection_keeps_the_active_roles` failed without the fix.

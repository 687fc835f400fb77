# COM_RESET_CONNECTION replaces the active roles (open)

**Found by** an independent model-run test of clients and connectors.

**Symptom.** After `SET ROLE` and a pool's reset of the connection, the default roles are active again. MySQL 8.4 keeps the
active roles. The session gains nothing that it could not activate itself.

**Cause,** from reading the code. For `kResetConnection`, `ClientConnection::RunCommand` passes only the identity and the
database to the new `Session`.

**Test.** `test_reset_of_a_connection_keeps_the_active_roles` in `tests/differential/test_open_differences.py` is expected to
fail.

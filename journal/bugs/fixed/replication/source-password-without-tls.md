# A channel sent its password in clear text despite SOURCE_SSL = 1

**Found by** an independent model-run test of the client libraries.

**Symptom.** A source without TLS asked for `mysql_clear_password`, and received the password.

**Cause.** Unless it verifies the certificate, Connector/C 3.3 continues without TLS despite `MYSQL_OPT_SSL_ENFORCE`. The channel tested the
cipher only after the login.

**Fix.** Such a connection starts with an empty password and with an authentication plugin of its own, which starts TLS and only then
supplies the password. A source that bypasses the plugin never gets it. A probing connection would not have protected the second connection,
and a list of allowed plugins would still have sent hashes.

**Cost.** The login has one more round trip.

**Test.** `test_channel_sends_no_password_to_a_source_without_tls` failed without the fix. `test_migration.py` logs in to MySQL with TLS.

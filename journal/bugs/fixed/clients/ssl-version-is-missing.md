# The status variable Ssl_version was missing

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** `SHOW STATUS LIKE 'Ssl_version'` returned no row. According to its source code, Debezium then ignores the
configured trust store for its connection to the binary log.

**Cause.** The variable was not implemented.

**Fix.** `Ssl_version` and `Ssl_cipher` describe the session's connection, and are empty without TLS.

**Cost.** None.

**Tests.** The test of `--require-tls` in `tests/cluster/operations/test_client_security.py`.

# Blocked log output stopped a node

**Found by** a model-run review of a stall of 10.4 s in the fault checker.

**Symptom.** With a full pipe as its standard error, a node answered nothing.

**Cause.** Every thread wrote its own messages, and a master logs a failover before it publishes it.

**Fix.** A thread of its own writes them. Messages beyond a backlog of 1 MiB are dropped and counted, and a killed node
can lose its last ones.

**Test.** `tests/cluster/recovery/test_blocked_log.py`.

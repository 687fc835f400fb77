# SIGHUP directly after the start ends a node (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A SIGHUP in the first 30 to 100 ms ends the process. systemd takes that for a clean exit, so it would not restart
the node.

**Cause,** from reading the code. `RunNode` blocks SIGHUP only after it has read the options and checked the collations and the
platform.

**Test.** No test shows this bug yet.

# SIGHUP directly after the start ended a node

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A SIGHUP in the first 30 to 100 ms ends the process. systemd takes that for a clean exit, so it would not restart
the node.

**Cause.** `RunNode` blocks SIGHUP only after it has read the options and checked the collations and the
platform.

**Fix.** `main` blocks the signal first, and the node handles it once it runs. A signal that arrives while the program is still
being loaded ends it, so the systemd units restart a node after SIGHUP.

**Test.** `test_node_reads_its_section_and_survives_a_reload_during_its_start` failed without the fix. No test runs the units.

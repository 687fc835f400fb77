# A cut-off aggregator reported that it was ready

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** `/health/ready` was 200 while every statement got error 1213.

**Cause.** The check read only the last map, and the map that declares the node down never reaches it.

**Fix.** Without a master, the check also needs an answer from a leaf.

**Test.** `test_aggregator_that_reaches_no_node_is_not_ready`.

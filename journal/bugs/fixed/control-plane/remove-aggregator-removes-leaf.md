# REMOVE AGGREGATOR removed a leaf

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** Given a leaf's name, it dissolved that pair.

**Cause.** Both removal statements sent the same request.

**Fix.** The request names the role.

**Test.** `ClusterCommandTest.RemovalNeedsANodeOfTheNamedRole`.

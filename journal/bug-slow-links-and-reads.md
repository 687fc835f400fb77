# A leaf with a slow link or slow disk reads is not demoted (open)

**Found by** a model-run review of [degraded nodes](degraded-nodes.md).

**Symptom.** Its pair stays slow until an operator detaches it.

**Cause.** The master judges scheduling delays, log writes and compactions. Nothing measures round trips or reads.

**Open.** Both need a new probe, and thresholds that cause no false demotions. Not attempted on this code.

**Test.** `DegradationTest.DemotesALeafWithASlowLink` expects that failure. Slow reads have no test: the simulator keeps
rows in memory, and no fault scenario slows only reads.

# ATTACH LEAF ... FORCE covered half of a pair

**Found by** the independent model-run test of the operator's tools.

**Symptom.** Sent just after the first `service_refused` event, the statement returned after 70 s, and nothing served.

**Cause.** The partitions of the missing partner refuse service only once the master has given up on it, 10 s later. The
repair of the forced ones then waited for them.

**Fix.** While the statement waits, it also forces later refusals of the same boot of that leaf, unless another
complete copy is up. At first it needed the partner to be down, which missed one that had returned with an empty disk.
Forcing them at once could have replaced a primary that still serves.

**Test.** `ForcedRecoveryTest.AttachCoversThePartitionsThatRefuseServiceLater` and the next one.

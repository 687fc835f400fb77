# A replaced leaf formed an empty pair with the former spare

**Found by** an independent model-run test of the fixes of operations. No release has this bug.

**Symptom.** A spare of the partner's zone replaced a leaf, and a new leaf then displaced that spare. When the first leaf returned,
it was paired with the displaced one. That pair had no partitions, and the cluster had no spare.

**Cause.** The replaced leaf [stayed a member](spare-keeps-pair-in-one-zone.md), although no pair needed it any longer.

**Fix.** When the master separates the last pair that is in one failure domain, the idle members that are down become spares.

**Test.** `ClusterCommandTest.ReplacedLeafReturnsAsASpareIfANewLeafHasSeparatedItsPair` failed without the fix.

# A leaf that lost only large packets kept its primaries

**Found by** the independent model-run test of the core.

**Symptom.** With packets of over 1,500 bytes dropped, as after an MTU mismatch, no write of 3 KB and 1% of the small ones succeeded in
30 s. There was no failover.

**Cause.** The aggregators' silent links made them probe the leaf, and it answered those small probes.

**Fix.** Once a node has answered probes for 1.5 s and is still suspected, they and their replies carry 9 KiB. Padding all probes would
add traffic to every failure. Counting silent data links as failures would promote under overload.

**Test.** `FailureDetectionTest.GivesUpLeafThatLosesOnlyLargePackets`.

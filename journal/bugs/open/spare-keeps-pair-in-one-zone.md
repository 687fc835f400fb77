# A spare leaves both copies in one zone (open)

**Found by** an independent model-run test of upgrades and the operator's procedures.

**Symptom.** In a cluster of two zones, a spare replaced a leaf of the other zone, which then returned as an idle spare. Both
copies stayed in one zone, also after `REBALANCE PARTITIONS`. `SHOW FAILURE DOMAINS` reported that, but no example alert did.

**Cause,** from reading the code. `ReplaceWithSpare` accepts a spare in the partner's domain. `SeparatePartners` looks only at
members, so it never uses the returned leaf.

**Test.** No test shows this bug yet.

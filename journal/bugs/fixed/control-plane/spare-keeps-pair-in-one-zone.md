# A spare left both copies in one zone

**Found by** an independent model-run test of upgrades and the operator's procedures.

**Symptom.** In a cluster of two zones, a spare replaced a leaf of the other zone, which then returned as an idle spare. Both
copies stayed in one zone, also after `REBALANCE PARTITIONS`. `SHOW FAILURE DOMAINS` reported that, but no example alert did.

**Cause.** `ReplaceWithSpare` accepts a spare in the partner's domain. `SeparatePartners` looks only at
members, so it never uses the returned leaf.

**Fix.** The spare is still used, because two copies in one zone are safer than one. If no other pair can separate them, the
replaced leaf stays an unpaired member. When it returns, it replaces the leaf of that pair that has fewer copies, which becomes
the spare.

Letting any spare separate a pair was rejected: it would take the leaves that an operator has started with `--spare` in order to
add them later.

**Cost.** The pair is copied once more.

**Test.** `ClusterCommandTest.ReturnedLeafReplacesASpareInTheDomainOfItsPartner` failed without the fix.

# One cut link kept a healthy solo primary down

**Found by** the reproduction of the [false divergence](../replication/false-divergence-after-cancelled-takeover.md).

**Symptom.** A solo leaf was marked as down and returned, while its stale partner had no link to the master. Nothing served during a cut of 30 s.

**Cause.** A leaf that is down waited until the master heard its partner, although that partner was stale and could not complete a takeover. The rule
for partners that lose only each other had the same flaw: if both had dropped each other's copies, it marked one of two solo primaries as down.

**Fix.** Neither rule applies to a leaf that has the only in-sync copy of a partition.

**Test.** Both cases of `SoloPrimaryDetectionTest` failed without the fix.

# A cancelled takeover makes a solo leaf commit without its witnesses

**Found by** an independent model-run test of solo leaves and takeovers.

**Symptom.** A solo leaf under load paused. Its stale partner started, was nominated and crashed, and the solo leaf resumed. In
3 of 5 runs, `witness_log_gap` followed although all witnesses ran and had room. After the later loss of the solo leaf, the
partner did not take over.

**Cause.** Fenced witnesses drop updates without an answer, while the primary counts their records as sent. In the next epoch they
refuse the runs that lack a predecessor, which `WitnessQuorum::NeedsPositions` takes for full witnesses.

**Fix.** With each new epoch, the primary sends its uncommitted records again.

**Cost.** The witnesses can store those records twice.

**Test.** `WitnessLogTest.RecordsThatAFenceHasDroppedAreSentAgainAfterACancelledTakeover` failed without the fix.

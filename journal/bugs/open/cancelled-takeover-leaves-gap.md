# A cancelled takeover makes a solo leaf commit without its witnesses (open)

**Found by** an independent model-run test of solo leaves and takeovers.

**Symptom.** A solo leaf under load paused. Its stale partner started, was nominated and crashed, and the solo leaf resumed. In
3 of 5 runs, `witness_log_gap` followed although all witnesses ran and had room. After the later loss of the solo leaf, the
partner did not take over.

**Cause,** from reading the code. Fenced witnesses probably drop updates while `next_lsn` advances. In the next epoch they
refuse the run that lacks its predecessor, which `WitnessQuorum::NeedsPositions` takes for a full witness.

**Test.** No test shows this bug yet.

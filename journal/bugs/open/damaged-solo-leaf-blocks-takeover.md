# A solo leaf with a damaged block is never replaced (open)

**Found by** an independent model-run test of solo leaves and takeovers.

**Symptom.** A solo leaf returned with one damaged block, and its partner with an intact disk. After 45 s, reads of that block
still got error 1213, and the partner had not caught up. Once the damaged leaf was killed, the partner took over with all rows.

**Cause,** from reading the code. `ShardReplicator::AdvanceCopy` reports `is_corrupt` only if another copy is in sync, so
`NeedsCandidate` stays false. A stale copy reads the witness log only as a candidate.

**Test.** No test shows this bug yet.

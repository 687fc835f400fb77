# A leaf that was alone during an upgrade has no witness log (open)

**Found by** an independent model-run test of upgrades and the operator's procedures.

**Symptom.** One leaf was down during the upgrade from 0.2.0 or 0.3.0. Its partner's later writes were on one disk, but
`partitions_witness_log_gap` stayed 0. After the partner's loss, the stale leaf did not take over, and `FORCE` lost those
writes.

**Cause,** from reading the code. Such a partition has `witness_log_epoch` 0, for which `Primary` sends no
`REPORT_WITNESS_LOG_GAP`, and the partition rules refuse one.

**Test.** No test shows this bug yet.

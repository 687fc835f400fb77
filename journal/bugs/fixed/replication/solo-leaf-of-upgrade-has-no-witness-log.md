# A leaf that was alone during an upgrade has no witness log

**Found by** an independent model-run test of upgrades and the operator's procedures.

**Symptom.** One leaf was down during the upgrade from 0.2.0 or 0.3.0. Its partner's later writes were on one disk, but
`partitions_witness_log_gap` stayed 0. After the partner's loss, the stale leaf did not take over, and `FORCE` lost those
writes.

**Cause.** Such a partition has `witness_log_epoch` 0, for which `Primary` sent no `REPORT_WITNESS_LOG_GAP`, and the partition rules
refused one.

**Fix.** The primary reports the gap, so the event `witness_log_gap` and the metric show it until there is a second copy. A witness
log from the upgrade on would not help: the stale copy also needs the records from before the upgrade, which no witness has.

**Test.** `WitnessLogTest.PartitionThatHasBeenSoloSinceBeforeWitnessLogsReportsAGap` failed without the fix.

# A cancelled takeover stopped a partition whose copies had not diverged

**Found by** a run with 1,000 leaves, in which a leaf that had never restarted stopped 8 partitions.

**Symptom.** A solo leaf paused. Its stale partner was nominated, synced the empty record of the new epoch, and failed. When both had returned,
the solo leaf logged `has records that this primary lacks`, and its partitions refused service until `ATTACH LEAF ... FORCE`. No write was lost.

**Cause.** The primary judged the partner's log by its own map, which did not show the nomination and its cancellation yet. A record of an epoch
that the map does not show as ended counts as unexplained, and that verdict is final. The verification after a restart used the same replies.

**Fix.** A primary discards the reply of a copy that has a newer map and a last record that the primary lacks, and probes again at its next tick.
The error names both positions and both map versions. The events `takeover_started` and `takeover_cancelled` are new.

**Test.** `WitnessTest.PrimaryWithALateMapServesAfterACancelledTakeover` failed without the fix. So did 10 of 20 seeds of the simulator's new fault
`cancel-takeover`. The fault `old-map` had withheld maps before, but had never met a takeover of the same pair.

# An aggregator that had not joined silenced three alerts

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A scraped aggregator had an empty directory and could not join. With a lost pair, `TwinleafPartitionsUnavailable`,
`TwinleafSingleCopyPartitions` and `TwinleafNodesUnreachable` stayed inactive.

**Cause.** `ServeMetrics` reports zeros for an empty cluster map, and the three rules take the minimum of
all aggregators.

**Fix.** An aggregator reports the metrics of the cluster only if its map contains it.

**Test.** `test_aggregator_that_has_not_joined_reports_no_cluster_metrics` failed without the fix.

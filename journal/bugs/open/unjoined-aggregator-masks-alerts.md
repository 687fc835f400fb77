# An aggregator that has not joined silences three alerts (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A scraped aggregator had an empty directory and could not join. With a lost pair, `TwinleafPartitionsUnavailable`,
`TwinleafSingleCopyPartitions` and `TwinleafNodesUnreachable` stayed inactive.

**Cause,** from reading the code. `ServeMetrics` reports zeros for an empty cluster map, and the three rules take the minimum of
all aggregators.

**Test.** No test shows this bug yet.

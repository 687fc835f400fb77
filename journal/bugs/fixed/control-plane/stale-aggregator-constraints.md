# An aggregator applied a dropped check or a replaced view

**Found by** the independent model-run test of schema changes and loads.

**Symptom.** For 0.3 s after the change had returned, an aggregator without a link to the master refused or ignored
valid rows, and stored the old value of a view without tables.

**Cause.** These statements end before they reach a leaf, so no fence refused them.

**Fix.** Such a statement asks one available partition whether its versions are fenced. Views without tables share one
fence, whose value is a catalog version. This costs a failed INSERT one round trip. Waiting for all aggregators was
rejected, because one that is cut off would stay stale.

At first only views without tables were probed. But a view with a false condition skips its table too, so now every
statement that uses a view pays the round trip.

**Test.** `ConcurrentSchemaChangeTest.AStaleAggregatorAppliesNoReplacedDefinition`.

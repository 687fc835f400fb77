# A write during `ALTER TABLE` evaluated the new columns on the event loop

**Found by** an independent model-run test of crashes.

**Symptom.** While six generated columns were added, updates of a JSON document of 6 MB caused up to five failovers.

**Cause.** `ApplySchemaChange` evaluated generated columns, conversions and new checks in a context without an `EvaluationHost`.

**Fix.** That context has the host of the statement, and the conversions in both directions are counted as steps.

**Cost.** Such a write can get error 1041, as it would after the change.

**Tests.** `LongStepTest.EvaluatesTheExpressionsOfARunningSchemaChange`.

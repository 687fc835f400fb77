# A new cascading foreign key refused valid deletes

**Found by** the independent model-run test of schema changes and loads.

**Symptom.** Deleting a parent got error 1451 during the validation, although both definitions allow it.

**Cause.** The unpublished key was stored as RESTRICT, because it must not delete rows.

**Fix.** The key keeps its actions, and a write that would start one gets the retryable error 1213.

**Test.** `UnfinishedChangeTest.RefusesWithARetryableErrorWhatTheNewDefinitionAllows`.

# A key change gave a false error 1062 while a leaf was down

**Found by** the independent model-run test of the operator's tools.

**Symptom.** An aggregator that lagged by one version refused to insert a deleted row, also with `REPLACE` or `IGNORE`.

**Cause.** To keep the former rows for `FORCE`, the job left their index writable in its fourth version. Those writers
checked it for duplicates, although writers with the fifth no longer deleted from it.

**Fix.** The fourth version writes former rows without that check.

**Test.** `UnfinishedChangeTest.RetainedFormerRowIsNoDuplicate`.

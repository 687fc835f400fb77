# An UPDATE that changed nothing set ON UPDATE CURRENT_TIMESTAMP

**Found by** an independent model-run test of clients, before the release of the [change that caused
it](update-to-default-keeps-generated-value.md).

**Symptom.** With `KEY ((DATE(updated_at)))` or such a `VIRTUAL` column, an update or upsert without a change overwrote `updated_at` if its
time zone was not that of the last writer.

**Cause.** Any generated value that differed counted as a change. MySQL stores no `VIRTUAL` value.

**Fix.** Only a `STORED` value counts. A `VIRTUAL` column that the statement sets to `DEFAULT` is still written, without the `ON UPDATE`
values.

**Cost.** None.

**Test.** `tests/sql/answers/stored_values.test`.

# A channel computed other values for STORED columns

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A column `DATE(created)` that a session with `time_zone = '+09:00'` wrote had the previous day in Twinleaf.
`div_precision_increment` had such an effect too.

**Cause.** `RowApplier` replaced the logged value by `DEFAULT`, which it computed in UTC.

**Fix.** It stores the logged value. Its statements are planned with a copy of the table in which these columns are ordinary
ones. Applying the zone of `BEGIN` was rejected: MySQL does not log all settings, and an update can keep an older session's value.

**Cost.** The statements for such a table do not use the plan cache.

**Test.** `test_stored_columns_get_the_logged_values`.

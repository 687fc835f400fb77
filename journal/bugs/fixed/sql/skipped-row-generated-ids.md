# A skipped row left a gap among the ids of one INSERT

**Found by:** the independent model-run comparison of values with MySQL 8.4.

**Symptom:** `INSERT IGNORE` gave its new rows `LAST_INSERT_ID()` plus 0, 2 and 3.

**Cause:** All rows got their values before duplicates were looked up.

**Fix:** The value of a row that is not inserted passes to the next. Such a statement now runs on the
aggregator even if all its keys are local.

A first attempt also passed on a value that `id = VALUES(id)` had stored, which an independent test found.

**Test:** `tests/sql/answers/generated_ids.test`.

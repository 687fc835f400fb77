# `JSON_TABLE` turned ISO 8601 times into `NULL`

**Found by** an independent model-run test of queries and plans.

**Symptom.** A `DATETIME`, `DATE` or `TIMESTAMP` column was `NULL` for a text that ends with `Z`.

**Cause.** The conversion was strict, so text after the time was an error, and `NULL ON ERROR` applied.

**Fix.** As in MySQL, text after a valid date or time is ignored, and a trailing space makes a text no integer or
`DOUBLE`.

**Cost.** A time is parsed twice.

**Test.** `tests/sql/answers/json_table_times.test`.

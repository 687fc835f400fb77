# JSON_LENGTH refused a wildcard

**Found by** the independent model-run test of values and writes.

**Symptom.** `JSON_LENGTH(content, '$[*].sku')` got error 3149.

**Cause.** It required a path to one value.

**Fix.** It counts the matches.

**Test.** `tests/sql/answers/json_functions.test`.

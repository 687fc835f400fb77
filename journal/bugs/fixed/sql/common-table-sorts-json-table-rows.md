# A common table with two references sorted the rows of JSON_TABLE

**Found by** an independent model-run test of clients.

**Symptom.** `JSON_ARRAYAGG` or `GROUP_CONCAT` over `JSON_TABLE('[3, 1, 2]', ...)` returned 1, 2, 3.

**Cause.** So that all references agree, their aggregates and windows sort by keys that identify a row. For `JSON_TABLE`, those were its values.

**Fix.** Each path of such a `JSON_TABLE` gets a hidden ordinality column, and those are the keys.

**Cost.** None.

**Test.** `tests/sql/answers/repeated_subqueries.test`.

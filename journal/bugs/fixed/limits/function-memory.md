# One function call exhausted a node's memory

**Found by** the independent model-run test of limits.

**Symptom.** `JSON_SEARCH` over a document of 300 kB took both leaves of a pair past 1 GiB. `JSON_EXTRACT`,
`JSON_PRETTY`, `REGEXP_REPLACE` and calls with many arguments did the same to an aggregator.

**Cause.** Memory was estimated from the arguments, and the size of a result was checked after it was built.

**Fix.** These functions reserve memory as the result grows, and fail with error 1041 or 1301. A search for one path
stops at it.

**Test.** `tests/cluster/limits/test_function_limits.py`.

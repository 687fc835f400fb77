# JSON_ARRAYAGG exceeded the memory limit

**Found by** the independent model-run test of limits.

**Symptom.** Two results of 28 MB took an aggregator to 735 of 512 MiB.

**Cause.** The result was built as a tree, which nothing counted.

**Fix.** `JsonBuilder` builds it as text, within the budget.

**Test.** `test_json_aggregate_stays_within_the_memory_limit`.

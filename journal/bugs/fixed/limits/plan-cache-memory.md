# Ordinary queries filled the plan cache

**Found by** the independent model-run test of privileges, crashes and memory.

**Symptom.** 2,500 short queries on a wide view took an aggregator to 458 of 256 MiB.

**Cause.** A plan's size was estimated from its text alone.

**Fix.** The estimate also counts planning steps, slots and result columns. The independent model-run test of
connectors showed that this still missed cascades, `ENUM` members and defaults (385 of 128 MiB). So a plan now counts at
least what the allocator reports for its construction.

**Test.** `test_plans_of_short_statements_on_a_wide_table_keep_to_the_limit` and
`test_plans_with_large_definitions_keep_to_the_limit`.

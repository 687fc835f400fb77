# Ordinary queries filled the plan cache

**Found by** the independent model-run test of privileges, crashes and memory.

**Symptom.** 2,500 short queries on a wide view took an aggregator to 458 of 256 MiB.

**Cause.** A plan's size was estimated from its text alone.

**Fix.** The estimate also counts planning steps, slots and result columns.

**Test.** `test_plans_of_short_statements_on_a_wide_table_keep_to_the_limit`.

# The binary log loads some large values whole (open)

**Found by** the author of [the fix for large rows](../fixed/limits/binary-log-copies-large-rows.md).

**Symptom.** A JSON document of tens of MB can take an aggregator with little memory past its limit.

**Cause.** The encoder needs several times the document. Its reservation is granted even beyond the budget, because a refusal would
stop the log. A latin1 text, and a row with a generated column that depends on the time zone, need twice their size. The blocks of a
load, and rows of many values below 1 MiB, are not charged.

**Test.** `test_large_row_keeps_an_aggregator_within_its_memory_limit[document]` is expected to fail.

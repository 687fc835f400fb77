# The binary log loads some large values whole (open)

**Found by** the author of the [conversion in pieces](../fixed/limits/binary-log-converts-whole-values.md).

**Symptom.** The update of a row with a JSON document of 15 MB that has a key of 600 kB raised the peak of an aggregator by 221 MiB.

**Cause.** The encoder cannot divide a key or a binary string that exceeds its window of 512 KiB, and then converts the whole document. A row with
a generated column that depends on the time zone is loaded whole too. The memory is granted beyond the budget, because a refusal would stop the log.

**Test.** `test_large_row_keeps_an_aggregator_within_its_memory_limit[long_key]` is expected to fail.

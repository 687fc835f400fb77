# Ordinary queries filled the leaves' program caches

**Found by** the independent model-run test of privileges, crashes and memory.

**Symptom.** 6,250 statement shapes took both leaves to 701 of 512 MiB.

**Cause.** Programs with up to 2 KiB of code were not counted, and each aggregator thread keeps 2,048 on each leaf
thread.

**Fix.** Only 128 for each leaf thread are uncounted. Once a quarter of the budget is reserved, further ones keep only
their code, and are loaded for each call, which is slower. That code is counted, but is freed only when its aggregator
replaces it.

**Test.** `test_programs_of_many_statement_shapes_keep_to_the_limit`.

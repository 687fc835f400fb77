# Ordinary queries filled the leaves' program caches

**Found by** the independent model-run test of privileges, crashes and memory.

**Symptom.** 6,250 statement shapes took both leaves to 701 of 512 MiB.

**Cause.** Programs with up to 2 KiB of code were not counted, and each aggregator thread keeps 2,048 on each leaf
thread.

**Fix.** A slot keeps only the code of a small program, which is counted. Each leaf thread keeps the loaded form of the
latest ones, in a cache of fixed size, and loads the others again when they are called. A call costs one more mutex. The
code is still freed only when its aggregator replaces it.

The first attempt counted the loaded programs against the budget. Outdated ones then kept a quarter of it for good, which
the simulator's check of idle nodes found.

**Test.** `test_programs_of_many_statement_shapes_keep_to_the_limit`.

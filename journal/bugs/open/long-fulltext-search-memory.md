# A long full-text search can exceed the memory budget (open)

**Found by** the fault scenario of schema changes.

**Symptom.** A search of 2,000 words got error 1041 on nodes with 128 MiB. With 64 partitions and that limit, a search of 3,600
words succeeds.

**Cause,** from reading the code. `AddCountingSubquery` collects each partition's list of counts with `JSON_ARRAYAGG`, and sums
the lists afterwards. So the memory grows with the product of words and partitions. An accumulator with a running sum would
avoid that.

**Test.** No test shows this bug yet.

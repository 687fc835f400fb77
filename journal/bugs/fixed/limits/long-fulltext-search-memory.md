# A long full-text search exceeded the memory budget

**Found by** the fault scenario of schema changes.

**Symptom.** A search of 2,000 words got error 1041 in a large cluster of nodes with 128 MiB.

**Cause.** `AddCountingSubquery` collected each partition's list of counts with `JSON_ARRAYAGG`, and summed the lists afterwards. So the memory
grew with the product of words and partitions.

**Fix.** From cluster version 6 on, an aggregate keeps running sums, on the leaves and on the aggregator.

**Test.** `LongSearchTest.CountsOfAllPartitionsAreNotKeptTogether`.

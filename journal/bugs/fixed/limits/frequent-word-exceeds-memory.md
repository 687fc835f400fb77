# A search for a frequent word got error 1041

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** A word with 1,000,000 matches in one partition got error 1041 with a limit of 512 MB, even with `LIMIT 10`.

**Cause.** The search collected the keys of all matches in a vector, in order to sort them and to remove repetitions.

**Fix.** The keys go through a `RowSorter`, which spills. Further required words still narrow the keys that fit in memory, and now need no
list of their own.

**Cost.** Beyond the spill threshold, the rows of the rarest required word are tested for the other words instead.

**Test.** `SpillingTest.KeysOfAFrequentWordSpill`.

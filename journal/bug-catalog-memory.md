# A catalog of many megabytes exceeds a small memory limit (open)

**Found by** the independent model-run test of limits.

**Symptom.** A catalog at its limit of 16 MiB took an aggregator to 273 and a leaf to 272 of 256 MiB.

**Cause.** Each change copies and serializes the whole map several times on a voter, outside the budget.

**Open.** Versions of the map would have to share their entries, and voters store changes instead of whole maps. That
changes the control files, and was not attempted. A lower limit on the catalog would refuse schemas that work today.

**Test.** `test_large_catalog_keeps_to_the_limit` is expected to fail.

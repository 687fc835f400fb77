# Lines that LOAD DATA IGNORE skipped left gaps among the ids

**Found by** a review of the fix for consecutive ids of loads.

**Symptom.** If a `CHECK` refused lines, the first id of the next batch did not follow the last one.

**Cause.** Each batch derived its first id from its position in the file.

**Fix.** With `IGNORE`, the batches run in order, so each continues after the last one. The unused ids follow the last row, as in MySQL.

**Cost.** None.

**Test.** `LargeLoadTest.LinesThatACheckRefusesTakeNoIds`.

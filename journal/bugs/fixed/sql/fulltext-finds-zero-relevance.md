# A boolean search found rows with the relevance 0

**Found by** a comparison of random boolean searches with MySQL.

**Symptom.** `WHERE MATCH ... AGAINST ('<lamp' IN BOOLEAN MODE)` returned more rows than MySQL if a tenth of the rows had the word.

**Cause.** The word then adds 1 and the operator subtracts 1, so the condition is false. The binder had replaced the relevance with a test
for a match, which needs no document counts.

**Fix.** If the search has `<` or `~`, or is unknown while the statement is planned, the condition also tests the relevance.

**Cost.** Such a search counts documents in all partitions. The plan of any boolean search that is used as a condition is no longer cached.

**Test.** `test_row_whose_lowered_relevance_is_zero_is_not_found`.

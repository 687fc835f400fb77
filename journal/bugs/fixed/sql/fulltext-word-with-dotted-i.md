# A full-text search took a dotted capital I as an accented letter

**Found by** an independent model-run test of full-text prefixes.

**Symptom.** In `utf8mb4_0900_as_ci`, the word `izmir` did not find 'İzmir', and the score of `izm*` omitted it.

**Cause.** InnoDB indexes words in lower case, where `İ` is a plain `i`. The keys had the weights of the original letter.

**Fix.** An index that is created under cluster version 6 has the flag `folds_dotted_i`, which its writers and searches follow. After
`FINALIZE UPGRADE`, a job builds the older indexes in that collation again. Until then, they answer as before.

**Cost.** One build of each such index.

**Test.** `test_word_with_a_dotted_capital_i_is_found_in_lower_case` and `FinalizationRebuildsAFulltextIndexThatDistinguishesADottedI`.

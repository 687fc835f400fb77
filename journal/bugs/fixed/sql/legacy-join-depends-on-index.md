# A join of a legacy and a converted column depended on its plan

**Found by** the author of the [conversion of legacy collations](legacy-collation-weights.md).

**Symptom.** A scan matched `søl` with `sol`, and the index of the converted column did not.

**Cause.** The comparison had the former weights, and the index those of MySQL.

**Fix.** Two such operands are equal only under both weights, as in a foreign key, so either index finds all matches.

**Cost.** Such a comparison is evaluated twice, and an `IN` subquery with it uses no hash table.

**Test.** `CollationUpgradeTest.AJoinOfLegacyAndConvertedColumnsDoesNotDependOnItsPlan`.

# A definition takes two formatted texts with different emojis as equal (open)

**Found by** an independent model-run test of the [fix of collations in definitions](../fixed/sql/definitions-and-loads-use-default-collation.md),
which caused it.

**Symptom.** In a generated column, two results of `DATE_FORMAT()` that differ only in an emoji are equal. In MySQL, they differ.

**Cause.** A definition compares two created texts in `utf8mb4_general_ci`, which gives all supplementary characters one weight.

**Test.** The case `definition-with-two-emojis` of `test_result_equals_that_of_mysql` is expected to fail.

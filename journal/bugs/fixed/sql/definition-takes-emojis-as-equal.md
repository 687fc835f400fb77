# A definition compared created texts in the wrong collation

**Found by** an independent model-run test of the [fix of collations in definitions](definitions-and-loads-use-default-collation.md),
which caused it.

**Symptom.** In a generated column, two results of `DATE_FORMAT()` that differ only in an emoji were equal. In a table with the default
collation, so were two texts that differ in a trailing space. Both differ in MySQL and in release 0.4.0.

**Cause.** That fix compared two created texts in `utf8mb4_general_ci`, because MySQL had reported `utf8mb3_general_ci`. But MySQL uses the
collation of the table. The reference server of the tests has `utf8mb3` as its default, which its table had inherited.

**Fix.** The comparison uses the table's collation. It keeps the default one in a binary table, and where the format of a date can have
characters that the table's character set lacks. [Other uses of such texts](../../open/some-definitions-ignore-table-collation.md) still differ.

**Cost.** None. The upgrade computes the generated values of release 0.4.0 again.

**Test.** `test_definition_compares_created_texts_in_the_collation_of_its_table`.

# A column of release 0.2.0 with colliding keys keeps its former weights (open)

**Found by** the author of the [conversion of such columns](../fixed/sql/legacy-collation-weights.md).

**Symptom.** The column compares some distinct texts as equal, such as `sol` and `søl`. The statement gets a warning.

**Cause.** MySQL's weights would make two of its unique keys equal, so the conversion would have to delete or change a row.

**Test.** `test_column_that_cannot_be_converted_compares_as_in_mysql` is expected to fail.

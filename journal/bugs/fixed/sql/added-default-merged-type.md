# An added default was converted through a merged type

**Found by** an independent model-run test of reports and data transformations.

**Symptom.** `ADD value ENUM('2', '4', '6') DEFAULT (size_index)` gave existing rows '2', and new rows '4'.

**Cause.** The job evaluates `coalesce(column, default)`, which converts both operands to a common type.

**Fix.** `BindTransitionalValue` converts the default to the column's type first. The stored text is unchanged, so earlier releases can
still run the job.

**Cost.** None is known.

**Test.** `tests/sql/answers/stored_values.test` and `test_write_path_stores_the_values_of_mysql`.

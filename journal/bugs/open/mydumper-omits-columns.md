# mydumper 0.10 omits columns with an expression default (open)

**Found by** a test of the dump tools.

**Symptom.** The dump lacks the values of a column with a default such as `CURRENT_TIMESTAMP`, so a restore stores the default.

**Cause.** The tool mistakes such a column for a generated one, as it does on MySQL 8.4.

**Test.** `test_mydumper_writes_a_column_with_a_default_expression` is expected to fail.

# Computed results keep the display width of TINYINT(1) (open)

**Found by** an independent model-run test of clients and connectors.

**Symptom.** Connector/J's `getObject()` returns `true` for the values 2 and 3 of a `TINYINT(1)` column that is a `ROLLUP` key,
or that passes through `FIRST_VALUE`, `ANY_VALUE` or a recursive common table. With MySQL it returns the numbers.

**Cause,** from reading the code. The display width 1 is removed only in special cases, and `mysql::DescribeColumn` sends it for
all other results.

**Test.** `test_computed_result_lacks_the_display_width_of_a_boolean` in `tests/differential/test_open_differences.py` is
expected to fail.

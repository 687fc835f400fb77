# Computed results kept the display width of TINYINT(1)

**Found by** an independent model-run test of clients and connectors.

**Symptom.** Connector/J's `getObject()` returns `true` for the values 2 and 3 of a `TINYINT(1)` column that is a `ROLLUP` key,
or that passes through `FIRST_VALUE`, `ANY_VALUE` or a recursive common table. With MySQL it returns the numbers.

**Cause.** Those four results copied the type of their argument.

**Fix.** They drop the display width, as aggregates and subqueries already did.

**Cost.** None.

**Test.** `test_computed_results_lack_the_display_width_of_a_boolean` in `tests/differential/test_tool_statements.py`.

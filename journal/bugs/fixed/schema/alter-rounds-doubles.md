# ALTER TABLE rounded values that MySQL keeps

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** After `MODIFY` from `DOUBLE(10,4)` to `DOUBLE(10,2)`, MySQL still computed with 1.2345, and Twinleaf with 1.23.

**Cause.** MySQL changes only the definition, unless the statement copies the table. Twinleaf always converted the values.

**Fix.** A change of only M and D keeps the values, unless MySQL would copy the table. If Twinleaf rounds them, the binary log makes a
replica copy its table too. [Some such values](../../open/kept-digits-are-rounded.md) are still rounded.

**Cost.** None. Such a change now reads no rows.

**Test.** `test_lower_scale_rounds_a_double_only_if_mysql_copies_the_table`, `test_reduction_of_a_scale_rounds_as_at_the_source` and
`test_doubles_are_equal_after_a_reduction_of_their_scale`.

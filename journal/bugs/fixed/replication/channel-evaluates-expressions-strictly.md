# A channel stopped at a row about which an expression warns

**Found by** an independent model-run test of clients and connectors.

**Symptom.** A channel stopped with an error such as 1292 at a row that MySQL had stored without strict mode, if a `VIRTUAL` column, an
indexed expression or a check warned about it.

**Cause.** The channel writes in strict mode, so that a value which its column cannot store is an error. That mode also applied to the
expressions.

**Fix.** After a data error in such a table, the channel tests each logged value against its column in strict mode. If all pass, it
repeats the statement without that mode.

**Cost.** A second copy of the pending rows of such tables.

**Tests.** `test_row_about_which_an_expression_warns_is_applied` and `test_value_beyond_its_column_stops_the_channel_beside_a_warning`.

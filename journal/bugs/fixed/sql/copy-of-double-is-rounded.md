# The copy of a FLOAT or DOUBLE column was rounded or refused

**Found by** the author of the [fix for `ALTER TABLE`](../schema/alter-rounds-doubles.md), and an independent model-run test of that fix.

**Symptom.** A statement that copied 1.2345 from a `DOUBLE` column to a `DOUBLE(10,2)` stored 1.23, and MySQL stores 1.2345. The copy of the maximum of
a `FLOAT(8,2)`, which is stored as 1000000, to a `FLOAT(9,3)` got error 1264. A channel rounded such a value when it updated the row, and stopped at a new one.

**Cause.** Every assignment applied M and D. MySQL copies the bytes between two columns of one floating-point type and signedness, and from a row event.

**Fix.** The binder casts such a copy, and each floating-point value of a channel, to a type for which the assignment ignores M and D. That type
survives projections and the plan's encoding. `ON UPDATE CASCADE` uses it too. Statements do so from cluster version 6 on.
[Some copies](../../open/kept-digits-are-rounded.md) are still rounded.

**Cost.** A channel plans each statement for a table with such a column anew. If only its own column has an M and a D, it no longer stops, and
stores digits that a query does not print.

**Tests.** `test_copy_of_a_floating_point_column_ignores_the_digits_of_its_target` and `test_channel_stores_all_digits_of_a_floating_point_value`.

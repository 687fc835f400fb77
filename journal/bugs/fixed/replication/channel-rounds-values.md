# A channel rounded numbers and dropped trailing spaces

**Found by** a review of the fix for [column types](channel-ignores-column-types.md).

**Symptom.** If a column differed from the source's, a `FLOAT(M,D)` or `DOUBLE(M,D)` rounded a value, and a shorter `VARCHAR` or
`TEXT` dropped trailing spaces, without an error.

**Cause.** Strict mode permits both, and the log does not have the scale of a floating-point column.

**Fix.** The decoder converts such a value to the column's type, and stops the channel if the result differs. A floating-point value is
now [stored with all its digits](../sql/copy-of-double-is-rounded.md) instead.

**Cost.** One conversion for each value of those columns that might not fit.

**Test.** `test_value_that_its_column_would_change_stops_the_channel`.

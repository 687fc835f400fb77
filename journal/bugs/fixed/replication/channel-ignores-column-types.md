# A channel stored other values if a column's type differed

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** After the source had changed a type, 1.2345 became 1.23, 3000000000 became negative, and an `ENUM` got another
member.

**Cause.** Only the number of columns was compared. Signedness, character set and members were taken from the target.

**Fix.** Values are decoded with the signedness and character set of the source's table map. `SourceColumn::IsStoredExactlyAs`
lists the pairs of types that keep a value, and any other pair stops the channel. Equal types were not required, because wider
columns worked before.

**Cost.** A narrower scale or another kind of type stops the channel even if the values would fit. Members and column names are
compared only with `binlog_row_metadata = FULL`, since MySQL does not log them otherwise.

**Tests.** `test_column_that_would_change_a_value_stops_the_channel` and
`test_other_column_types_that_keep_the_values_are_accepted`.

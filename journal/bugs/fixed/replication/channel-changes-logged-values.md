# A channel changed some logged values


**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** In JSON, a `DECIMAL` of scale 0 and a small unsigned integer become signed integers. `NULL` in a nullable
`AUTO_INCREMENT` column becomes a generated number. An invalid date beside an invalid `ENUM` value becomes the zero date.

**Cause.** `JsonReader::ReadScalar` writes bare literals, `RowApplier::FlushTable` turns an update into
an insertion, and `ApplyChange` uses `IGNORE` for an invalid `ENUM` value.

**Fix.** A document is decoded to the text of a JSON value, which keeps the types of its scalars, and is passed as a parameter.
`NULL` in an `AUTO_INCREMENT` column, which Twinleaf cannot store, stops the channel. So does a row with more warnings than
invalid `ENUM` values.

**Cost.** Statements with documents do not use the plan cache.

**Tests.** `test_documents_keep_the_types_of_their_scalars`, `test_null_in_an_auto_increment_column_stops_the_channel` and
`test_invalid_date_beside_an_invalid_enum_stops_the_channel`.

# A channel changes some logged values (open)

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** In JSON, a `DECIMAL` of scale 0 and a small unsigned integer become signed integers. `NULL` in a nullable
`AUTO_INCREMENT` column becomes a generated number. An invalid date beside an invalid `ENUM` value becomes the zero date.

**Cause,** from reading the code. `JsonReader::ReadScalar` writes bare literals, `RowApplier::FlushTable` turns an update into
an insertion, and `ApplyChange` uses `IGNORE` for an invalid `ENUM` value.

**Test.** `test_channel_stores_the_logged_value` in `tests/cluster/binary_log/test_channel_differences.py` is expected to fail.
It does not cover the invalid date.

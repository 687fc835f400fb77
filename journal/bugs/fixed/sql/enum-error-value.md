# The invalid value of an ENUM became its empty member

**Found by** the independent model-run test of values and writes.

**Symptom.** After `INSERT IGNORE` of an invalid value into `ENUM('yes', 'no', '')`, `choice = 0` found no row.

**Cause.** Rows hold the name of a member, and both have the name `''`.

**Fix.** In such a column the invalid value is an empty string in the long encoding, which no earlier release wrote. Its
key is 0. Rows that were stored earlier stay the member.

**Test.** `tests/sql/answers/enum_error_value.test`.

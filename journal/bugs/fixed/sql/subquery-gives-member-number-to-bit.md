# A subquery of an ENUM gave its number to a BIT column

**Found by** an independent model-run test of the [fix for copied `BIT` values](bit-copied-as-bytes.md), which caused it.

**Symptom.** A scalar subquery or `ANY_VALUE()` of an `ENUM` stored the member's number in a `BIT`. MySQL and release 0.4.0 store the bytes of its name.

**Cause.** The assignment knows only the type of its source, which is that of the column.

**Fix.** The binder casts such a value to text unless it is a column.

**Cost.** None.

**Test.** `tests/sql/answers/stored_values.test`.

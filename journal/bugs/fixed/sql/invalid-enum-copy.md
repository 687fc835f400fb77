# The invalid value of an ENUM could not be copied

**Found by** the independent model-run test of transactions and constraints.

**Symptom.** `SET e = e` got error 1265.

**Cause.** Without a member `''`, that value is stored as empty text, which the assignment looked up as a name.

**Fix.** The assignment recognizes it by its source type.

**Test.** `tests/sql/answers/enum_error_value.test`.

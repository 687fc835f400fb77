# An operand that the result does not need can fail the statement (open)

**Found by** the differential test of [operands with unrelated types](../fixed/sql/mixed-operand-types.md).

**Symptom.** `MAKE_SET(2, JSON_TYPE(n), 'a')` gets error 3146 for an integer column `n`. MySQL returns `a`.

**Cause.** Twinleaf reports a number in place of JSON whether or not the result needs that operand.

**Test.** `test_operand_that_the_result_does_not_need_causes_no_error` is expected to fail.

# A statement that ends with a zero byte is refused (open)

**Found by** an independent model-run test of drivers, ORMs and dumps.

**Symptom.** `mysqlslap --auto-generate-sql` fails with a syntax error.

**Cause,** from reading the code. Its statements include their terminating zero byte, which MySQL ignores and the lexer refuses.

**Test.** `test_result_equals_that_of_mysql` in `tests/differential/test_open_differences.py` is expected to fail.

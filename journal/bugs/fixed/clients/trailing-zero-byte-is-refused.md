# A statement that ends with a zero byte was refused

**Found by** an independent model-run test of drivers, ORMs and dumps.

**Symptom.** `mysqlslap --auto-generate-sql` fails with a syntax error.

**Cause.** Its statements include their terminating zero byte, which the lexer refused.

**Fix.** As MySQL does, the lexer ignores one zero byte that only spaces and semicolons follow.

**Cost.** None.

**Test.** `test_zero_byte_can_end_a_statement` in `tests/differential/test_tool_statements.py`.

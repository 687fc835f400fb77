# Error messages contained raw bytes

**Found by** an independent model-run test of drivers, ORMs and dumps.

**Symptom.** A duplicate in a `BINARY(16)` key gives `IntegrityError(1062, <NULL>)` in mysqlclient and Django, or a message that
ends at the first zero byte. MySQL escapes the bytes.

**Cause.** Messages copied the bytes of their values, and `MakeSyntaxError` could cut a character.

**Fix.** A duplicate binary key is escaped as in MySQL. Every other error and warning has its zero bytes and invalid UTF-8 escaped
on the way to the client.

**Cost.** Each error message is copied once more.

**Test.** `test_messages_escape_binary_values` in `tests/differential/test_tool_statements.py`.

# Error messages contain raw bytes (open)

**Found by** an independent model-run test of drivers, ORMs and dumps.

**Symptom.** A duplicate in a `BINARY(16)` key gives `IntegrityError(1062, <NULL>)` in mysqlclient and Django, or a message that
ends at the first zero byte. MySQL escapes the bytes.

**Cause,** from reading the code. `IndexCodec::FormatDuplicateMessage` copies the bytes. So do the messages for an incorrect
decimal or date and of `UUID_TO_BIN`, and `MakeSyntaxError` can cut a character.

**Test.** `test_duplicate_of_a_binary_key_is_escaped_in_the_message` in `tests/differential/test_open_differences.py` is
expected to fail.

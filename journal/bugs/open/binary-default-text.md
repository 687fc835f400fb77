# A binary default is described with invalid UTF-8

**Found by** the independent model-run test of upgrades, backup and restore.

**Symptom.** With `BINARY(4) DEFAULT 0xFFFFFF00`, PyMySQL cannot decode `SHOW CREATE TABLE`, `SHOW COLUMNS` or
`information_schema.COLUMNS`. Dumps still restore. Commit fbb7d93 has the bug too.

**Cause,** from reading the code. `introspection/definition_text.cc` prints the raw bytes.

**Open.** No fix was tried. MySQL prints them in hexadecimal.

**Test.** `test_binary_default_is_described_as_text` is expected to fail.

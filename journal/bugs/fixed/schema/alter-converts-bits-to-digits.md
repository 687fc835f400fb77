# ALTER TABLE converted BIT to other text than MySQL

**Found by** the author of [the fix for channels](../replication/channel-converts-bits-to-digits.md).

**Symptom.** After `MODIFY` from `BIT(8)` to `BLOB`, the value 49 was the byte 0x31 in MySQL and the text `49` in Twinleaf.

**Cause.** MySQL writes the digits to a `VARCHAR`, but copies the bytes to a `TEXT` or `BLOB`.

**Fix.** A job that starts under cluster version 6 copies the bytes. Its definitions carry that choice, so the job and all writers agree.

**Cost.** None.

**Test.** `test_bits_are_converted_as_in_mysql` and `BitsBecomeBytesOnlyAfterFinalization`.

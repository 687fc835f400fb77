# ALTER TABLE converts BIT to other text than MySQL (open)

**Found by** the author of [the fix for channels](../fixed/replication/channel-converts-bits-to-digits.md).

**Symptom.** After `MODIFY` from `BIT(8)` to `BLOB`, the value 49 is the byte 0x31 in MySQL and the text `49` in Twinleaf.

**Cause.** MySQL copies the bytes to a `TEXT` or `BLOB`, and Twinleaf writes the digits. The writers and the job of one schema change
must agree on the conversion during a rolling upgrade, so a fix must depend on the cluster version.

**Test.** The case `bit-to-blob` in `tests/differential/test_open_differences.py` is expected to fail.

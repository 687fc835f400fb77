# A channel converted a BIT column to other text than its source

**Found by** a comparison of 391 changes of a column's type through a channel.

**Symptom.** After `MODIFY` from `BIT(8)` to `BLOB`, the value 49 was the byte 0x31 in MySQL and the text `49` in Twinleaf.

**Cause.** MySQL writes the digits to a `VARCHAR`, but copies the bytes to a `TEXT` or `BLOB`. Twinleaf always writes the digits.

**Fix.** Such a change stops the channel if the column has a value. The conversion itself stays, because the writers and the
job of one schema change must agree on it during a rolling upgrade.

**Cost.** None.

**Test.** `test_conversion_of_bits_to_a_blob_is_applied` covers [cluster version 6](channel-refuses-conversion-of-bits.md), which needs no refusal.

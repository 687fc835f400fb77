# A channel stopped at a conversion from BIT to BLOB

**Found by** a review of [the fix for that conversion](../schema/alter-converts-bits-to-digits.md).

**Symptom.** A channel stopped with error 1235 at a `MODIFY` from `BIT` to `TEXT` or `BLOB`, although Twinleaf gives MySQL's values.

**Cause.** [The refusal](channel-converts-bits-to-digits.md) did not depend on the cluster version.

**Fix.** It applies only before cluster version 6.

**Cost.** None.

**Test.** `test_conversion_of_bits_to_a_blob_is_applied`.

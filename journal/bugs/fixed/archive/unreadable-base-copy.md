# A base copy that MinIO had damaged was not replaced

**Found by** an independent model-run test of the [check of base copies](lost-base-copy.md), which changed bytes in MinIO's own files.

**Symptom.** The leaves logged "Transferred a partial file" every 30 s, and kept the four damaged copies.

**Cause.** MinIO aborts the transfer of an object that fails its own checksum. The check ignored failed reads, because an outage causes them too.

**Fix.** A copy also counts as lost after three failed reads at one offset, in checks that could list the archive and read its owner file.
That rule applies to the replacement only after a successful read, so storage that can read no copy causes only one renewal.

**Cost.** An outage of the reads alone that lasts over a minute can cause one more copy of each partition. Storage that fails only the reads
beyond the first 8 MiB of every copy causes a renewal every 150 s while that lasts, because the first check of each replacement succeeds.

**Limits.** The check of log objects still only warns of a failed read, because it would record a gap.

**Test.** `LostBaseCopyTest.UnreadableCopyIsReplaced`.

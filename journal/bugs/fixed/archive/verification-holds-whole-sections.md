# The verification of archived objects used uncharged memory

**Found by** an independent model-run test of the fixes of the log archive, before their release.

**Symptom.** After writes of 15 MB rows, one `SHOW LOG ARCHIVE` raised the peak memory of an idle aggregator from 52 MiB to 104 MiB. The
leaves ran the same code every 30 s.

**Cause.** The [verification](deleted-archive-object.md) read and decompressed each section as a whole, in up to eight streams at a time.

**Fix.** It computes the checksum in reads of 256 KiB, and decompresses nothing. The same statement now adds 3 MiB.

**Cost.** None, because the checksum covers the compressed bytes.

**Test.** `test_listing_an_archive_with_large_rows_needs_little_memory`.

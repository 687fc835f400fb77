# Loads and restores of a full-text index exceeded the memory limit

**Found by** an independent model-run test of full-text search, and one of the log archive.

**Symptom.** With 250 words in each row and a primary key of 120 characters, a `RESTORE` of 10 MB took an aggregator to 484 MiB of 256.
`LOAD DATA` did the same.

**Cause.** A batch was limited by the size of its rows and became one run, but each word's entry repeats the primary key.

**Fix.** `RunBuilder` makes the full-text entries in steps of a few MiB, also within one row, and each step is a run of its own.

**Cost.** The merge has more runs. A repeated task of a restore must overwrite the same blocks, also if a node of release 0.4.0 has written
them, so a restore splits its runs only from cluster version 6 on.

**Test.** `test_load_and_restore_of_a_fulltext_index_with_long_keys`.

# RESTORE got error 1197 on an idle cluster

**Found by** the independent model-run test of backup and restore.

**Symptom.** Nodes with 128 MiB could not restore their own backup of 30 MB.

**Cause.** The restore's concurrent batches filled a leaf's memory budget, and that error was final.

**Fix.** Batches of restores and loads are repeated for up to 15 s after errors 1197 and 1041. A restore's batch also
has at most 100,000 entries, below a transaction's limit of keys.

**Test.** `test_restore_fits_the_minimum_memory_limit`.

# One large DELETE filled the disks of a healthy pair

**Found by** an independent model-run test of client histories.

**Symptom.** With 165 MiB free, the deletion of 60,000 rows with an index on a column of 3 kB made both leaves exit. In one run, they
exited again after their restart.

**Cause.** A commit that had not spilled claimed disk space only for its values, but it also stores its keys.

**Fix.** The keys count too, so that commit gets error 1114. A large commit that only deletes is still admitted if the reserve
has [room for its flush](deletions-stop-full-pair.md).

**Cost.** Commits with over 2 MiB of keys and values need room for a claim, where formerly only the values counted.

**Test.** `FullDiskTest.LargeDeletionsClaimTheSpaceOfTheirKeys`.

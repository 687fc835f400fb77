# An immutable backup could not be restored

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** `RESTORE` of files with `chattr +i` got error 1030.

**Cause.** `LinuxDisk::OpenFile` opens a file for writing, and fell back to reading after `EROFS` and `EACCES`, but not after `EPERM`.

**Fix.** It falls back after `EPERM` too. That has no cost.

**Test.** `test_immutable_backup_is_restored`, which is skipped where the flag cannot be set.

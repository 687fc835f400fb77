# An immutable backup cannot be restored (open)

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** `RESTORE` of files with `chattr +i` gets error 1030.

**Cause,** from reading the code. `LinuxDisk::OpenFile` opens a file for writing, and falls back to reading after `EROFS` and
`EACCES`, but not after `EPERM`.

**Test.** No test shows this bug yet.

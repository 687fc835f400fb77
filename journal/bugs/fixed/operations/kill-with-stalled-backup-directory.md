# KILL did not end a statement that waited for a stalled backup directory

**Found by** a model-run review of the waits of jobs.

**Symptom.** BACKUP and RESTORE kept their connections until the directory answered.

**Cause.** The statement's fiber waited for a system call that nothing can interrupt.

**Fix.** Another fiber does the work. Five seconds after an interrupt, the statement cancels the job and returns without
it. A backup whose manifest was being written can still become complete.

**Test.** `test_kill_ends_a_restore_from_a_stalled_directory`.

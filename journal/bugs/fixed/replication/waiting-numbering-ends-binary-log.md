# An added AUTO_INCREMENT column still ended the binary log

**Found by** an independent model-run check of release 0.4.1.

**Symptom.** The job waited for an open transaction while 1.5 GB were written to another table. After the acknowledged `ALTER TABLE`,
`SHOW BINARY LOG STATUS` got error 1236.

**Cause.** A reader starts again at the change that allocated the sequence, which is the job's first. The
[retained period](long-load-ends-binary-log.md) began only with the table version that has the hidden column. Up to three steps precede
that version, and each can wait for transactions or read all rows.

**Fix.** A period is also open while a running job has any remaining step with such a version.

**Test.** `test_log_has_a_numbering_whose_first_step_outlasts_the_retention`.

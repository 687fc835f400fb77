# A load, restore or backup reported success after a FORCE

**Found by** the independent model-run test of the operator's tools.

**Symptom.** `RESTORE` reported 1,500,000 rows and stored 1,205,084. A backup had parts of transactions that ran after
the `FORCE`.

**Cause.** The statements retried through the `FORCE`, although the forced copy lacked their runs or their change log.

**Fix.** The owner of a job notes the partitions' loss epochs at its start. If they change, it cancels the job, at the
latest before a backup's manifest. If the job has already finished, the statement gets error 1180.

**Test.** tests/cluster/recovery/test_forced_recovery.py.

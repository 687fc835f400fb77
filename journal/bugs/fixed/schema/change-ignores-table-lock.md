# Schema changes ignored LOCK TABLES on the tables that they do not name

**Found by** independent model-run tests of the documented promises and of the interactions of features.

**Symptom.** Under `LOCK TABLES orders READ`, another session changed a view of `orders`, or a table at the other end of one of
its foreign keys. The holder's next read got error 1412.

**Cause.** A schema change was admitted for the names in its statement, but its job gives further tables new versions.

**Fix.** After planning, and before the job is stored, the session is admitted for every table in the job's steps.

**Cost.** Such a statement asks three more nodes for their locks. A change of a plain view waits for locks on its tables,
unlike in MySQL. Two holders can wait for each other, so a holder's wait ends after `innodb_lock_wait_timeout`.

**Test.** `BlocksEveryChangeThatGivesTheLockedTableANewVersion` and `HoldersThatNeedEachOthersTablesDoNotWaitForever` in `LockTablesTest`.

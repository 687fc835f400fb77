# The process list showed SOURCE_PASSWORD

**Found by** an independent model-run test of the client libraries.

**Symptom.** An account with `PROCESS` saw the whole text of a running `CHANGE REPLICATION SOURCE`.

**Cause.** Only account statements replaced their text.

**Fix.** This statement does so too.

**Cost.** None.

**Test.** `PrivilegeTest.ProcessListHidesTheSourcePassword` failed without the fix.

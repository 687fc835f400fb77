# Row expiration resumes before a long interruption of a load has ended (open)

**Found by** the author of the [fix for interrupted loads](../fixed/schema/expiration-during-interrupted-load.md).

**Symptom.** Expiration deletes parents before their children arrive if an unfinished load continues after seven days. It does so after
six hours if each connection of the load has ended cleanly, as with one file for each table.

**Cause.** The hold of a table has these limits, because an abandoned load would otherwise stop the expiration and fill the disk. Nothing
tells such a load from one that will continue.

**Test.** `AnUnfinishedLoadKeepsParentsForOverSevenDays` and `ALoadOfSeveralFilesKeepsParentsForOverSixHours` of `ExpirationHoldTest` are
expected to fail.

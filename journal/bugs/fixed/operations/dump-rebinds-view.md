# After a dump, a view read another database's table

**Found by** the independent model-run test of clients and connectors.

**Symptom.** A view of `reports` that was created after `USE shop` read `reports.orders` once it was restored.

**Cause.** SHOW CREATE VIEW omitted the database against which the view's table names resolve.

**Fix.** It qualifies them if that is not the view's own.

**Test.** `ViewSettingsTest.ItsDefinitionNamesTheDatabaseOfItsTables`.

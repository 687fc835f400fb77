# A filter on a literal of an upgraded view got error 1267

**Found by** the independent model-run test of upgrades, backup and restore.

**Symptom.** For a view of 0.2.0 or fbb7d93 with `IF(id = 1, 'admin', 'user') AS kind`, `WHERE kind = 'admin'` got 1267
unless the connection had `utf8mb4_0900_ai_ci`. This was a regression of 0.3.0.

**Cause.** Those releases stored no collation with a view, and its literals took that of the reader. Release 0.3.0 decoded
the missing collation as the default one, and stored that whenever it renamed, qualified or backed up the view.

**Fix.** A view's collation is optional, and the reader's applies without one. An empty field alone would have missed the
views that 0.3.0 had rewritten, so `catalog/migrations/entry_upgrade.cc` recognizes an old view by its missing creator.

**Test.** `StoredDefinitionTest.AViewWithoutCreatorUsesTheCollationOfItsReader`.

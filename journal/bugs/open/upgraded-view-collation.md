# A filter on a literal of an upgraded view gets error 1267

**Found by** the independent model-run test of upgrades, backup and restore.

**Symptom.** For a view of an earlier release with `IF(id = 1, 'admin', 'user') AS kind`, `WHERE kind = 'admin'` gets
1267 unless the connection has `utf8mb4_0900_ai_ci`. Commit fbb7d93 answers, so this is a regression.

**Cause,** from reading the code. A view without a stored collation gets the default one. It used to take the reader's.

**Open.** No fix was tried. `ALTER VIEW` from a connection with the collation of the application repairs the view.

**Test.** None yet.

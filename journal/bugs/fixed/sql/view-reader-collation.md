# A view's rows depended on the reader's collation

**Found by** the independent model-run test of clients and connectors.

**Symptom.** Readers with utf8mb4_general_ci or utf8mb4_bin got other groups, fewer rows or error 1267.

**Cause.** The view's literals and casts were bound with the reader's connection collation.

**Fix.** A view stores that of its creator. The views of earlier releases have the server's default.

**Test.** `ViewSettingsTest.LiteralsHaveTheCollationOfTheCreator`.

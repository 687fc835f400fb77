# An added default that reads a column gave a replica other values

**Found by** an independent model-run test of feature interactions.

**Symptom.** `ADD COLUMN list_price INT DEFAULT (price * 2)` ran while a client updated `price`. About two rows then had 20 in
Twinleaf and 22 in a MySQL replica.

**Cause.** The job kept the value that its rewrite had computed, but the binary log has the statement at the later publication.

**Fix.** With a binary log, every write computes the hidden column again. The version before the publication cannot do that,
because it runs beside writers that assign the column. It refuses an update that would change the default.

**Cost.** One more step, during which such an update gets the retryable error 1213. Nothing changes without a binary log.

**Tests.** `test_added_default_beside_updates_of_its_input`.

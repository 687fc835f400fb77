# UPDATE ignored generated columns in its order and its reads

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** An update under two aliases lost an assignment, a joined update copied a stale generated value, and an update of a unique
generated value got error 1062 or skipped rows.

**Cause.** These decisions looked only at the explicit assignments.

**Fix.** They use `WriteTarget::AssignsColumn`, which includes the automatic ones. Later tables of a join read the first table's new
generated values. An alias [follows a row](two-aliases-refused-for-generated-key.md) whose generated key an earlier one has changed.

**Cost.** An update of a unique generated value sorts its rows.

**Test.** `tests/sql/answers/stored_values.test`.

# The upgrade of collations merged the children of distinct parents

**Found by** the independent model-run test of the fixes of recovery and upgrades.

**Symptom.** With the shops `🍣` and `🍺`, `DELETE FROM orders WHERE shop = '🍣'` deleted the orders of both. An `ENUM` with
those members matched both too.

**Cause.** The [upgrade](../sql/legacy-collation-weights.md) converted the child, and only then failed on the parent's key.
It did not compare members.

**Fix.** The master first reads each legacy unique key. A collision stops the upgrade of that collation in the whole
database, because tables can be related without a foreign key. So does a key whose non-ASCII values exceed a statement's
memory. A collision that a client stores between that read and the key's job still stops only that job.

The first version of that query took quadratic time for composite keys with NULL, as another independent model-run test
found. It now skips such keys. No test measures that time.

**Tests.** `StoredDefinitionTest.ACollidingKeyKeepsTheRelatedColumnsUntilItIsConverted` and
`CollationUpgradeTest.KeepsMembersThatMysqlWouldMerge`.

# Wrong generated values of release 0.4.0 stayed in the referencing columns of foreign keys

**Found by** the author of the [upgrade of generated values](upgrade-keeps-wrong-generated-values.md).

**Symptom.** After the upgrade, a child still referenced another parent than its expression names.

**Cause.** The jobs omitted both sides of a foreign key, although a new value in a child needs no referential action.

**Fix.** The [check of generated keys](upgrade-keeps-wrong-generated-keys.md) includes these columns. If it fails, a job computes them again, and
replaces their foreign keys as `DROP FOREIGN KEY` with `ADD FOREIGN KEY` does, so that it validates every new value. If one lacks a parent, the
further jobs correct the other columns. [Referenced columns](../../open/some-generated-values-stay-wrong.md) are still omitted, and so are
[their children](upgrade-gives-child-another-parent.md).

**Cost.** One more scan of each table with such a column. While the job runs, a write needs a parent for both values of its row.

**Tests.** `FinalizationComputesAGeneratedForeignKeyAgainDuringWrites` and `FinalizationKeepsAGeneratedForeignKeyThatWouldLackAParent`.

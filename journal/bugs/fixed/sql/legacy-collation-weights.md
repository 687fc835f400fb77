# Columns of release 0.2.0 silently merged keys that MySQL distinguishes

**Found by** the comparison of all collation weights with MySQL, and confirmed by the independent model-run test of
values.

**Symptom.** An upsert added the balance of `søl` to that of `sol`, also in a new table from `CREATE TABLE ... LIKE`.

**Cause.** Release 0.2.0 took its weights from ICU, and stored keys and partitions depend on them.

**Fix.** A copy gets the current weights, and the master converts the original columns by online jobs. Until then, an
upsert, `REPLACE` or `IGNORE` that would merge two such keys gets error 1235.

- A column without an index or check needs no work on rows. Each other column has a job of its own, apart from those of
  the primary and shard key, so that one collision keeps few columns back. That costs one rewrite for each.
- A full disk stops a leaf, so a rewrite starts only if each has twice its data free.
- No job can change two tables at once. So a foreign key between the two versions requires equality under both, which
  lets either index find the other table's rows. The child is converted first, and its job validates that. Meanwhile,
  each check of that key takes a round trip of its own.
- A join from a legacy column uses the index of a converted one, and so omits the matches that MySQL does not have.
  Otherwise it would scan, and lock, that whole table until its own turn.
- In a cycle of foreign keys, each column used to wait for its child forever. Now the job of a parent validates its
  legacy children too, so any column of the cycle can be first.

**What no fix can do.** No migration can keep all rows and give MySQL's equality: the archive of 0.2.0 has the primary keys
`🍕` and `🍣`, which are one key in MySQL's `utf8mb4_unicode_ci`, and only their owner can say which row to keep. The same
holds for a child `søl` of the parent `sol`, and for a check that holds only under the old weights.

| Option for such a column | Why not |
|---|---|
| Compare by the new weights over the old keys | A lookup of one emoji goes to one partition and misses the other, which a scan finds. A scanning `DELETE` of one would remove both |
| Require equality under both weights | That has no order, so groups, sorts and ranges would disagree with `=` |
| Fail each statement | It would stop working applications, and the statements that correct the rows |
| Warn only if a comparison differs at run time | Index lookups, hash tables and sort keys never compare the two texts |

So the column keeps its weights, and the product reports it. Each statement whose result such a column can decide gets
warning 1235, which names the column and the remedy (`planner/migrations/`). That also covers a column that waits for
disk space. `information_schema.LEGACY_COLLATION_COLUMNS` lists them all.

**Tests.** `CollationUpgradeTest`, `StoredDefinitionTest.ALegacyCollationIsUpgradedOnceAllCopiesAreAvailable`,
`test_legacy_collations_are_converted_unless_keys_would_collide` and
`test_only_a_column_that_cannot_be_converted_has_legacy_weights_and_warns`.

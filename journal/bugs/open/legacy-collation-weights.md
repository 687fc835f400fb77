# Columns of release 0.2.0 merge keys that MySQL distinguishes (partly open)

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

**Open.** No migration can keep all rows and give MySQL's equality: the archive of 0.2.0 has the primary keys `🍕` and
`🍣`, which are one key in MySQL's `utf8mb4_unicode_ci`, and only their owner can say which row to keep. The same holds
for a child `søl` of the parent `sol`. Such a column keeps its weights. Comparing by the new weights over the old keys
fails too, because a lookup of one emoji goes to one partition and misses the other, which a scan finds.

**Tests.** `CollationUpgradeTest`, `StoredDefinitionTest.ALegacyCollationIsUpgradedOnceAllCopiesAreAvailable` and
`test_legacy_collations_are_converted_unless_keys_would_collide`.
`test_keys_that_mysql_distinguishes_are_distinct_after_an_upgrade` is expected to fail for the table with the collision.
`CollationUpgradeTest.ConvertsACycleOfForeignKeys` is expected to fail: each column of a cycle waits for its child.

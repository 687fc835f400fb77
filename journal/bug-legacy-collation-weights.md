# Columns of release 0.2.0 merge keys that MySQL distinguishes

**Found by** the comparison of all collation weights with MySQL, and confirmed by the independent model-run test of
values.

**Symptom.** An upsert added the balance of `søl` to that of `sol`, also in a new table from `CREATE TABLE ... LIKE`.

**Cause.** Release 0.2.0 took its weights from ICU, and stored keys and partitions depend on them.

**Fix.** A copy now gets the current weights. An upsert, `REPLACE` or `IGNORE` that would merge two such keys gets error
1235, since the index cannot hold both. Comparisons still treat them as equal.
**The original columns remain open** until `ALTER TABLE ... CONVERT TO`
rewrites them. An automatic conversion cannot be complete: the two sets of weights differ in both directions, so stored
keys such as two emoji collide under MySQL's, and only their owner can say which row to keep. It would also need twice
each table's disk space without notice.

No migration can keep all rows and give MySQL's equality: the archive of 0.2.0 has the primary keys `🍕` and `🍣`, which
are one key in MySQL's `utf8mb4_unicode_ci`. `test_legacy_collations_keep_their_weights_until_they_are_converted` shows
that. Comparing by the new weights over the old keys fails too, because a lookup of one emoji goes to one partition and
misses the other, which a scan finds. Converting only the tables without collisions was not built: tables with a text
foreign key must change together, which no schema job can do.

**Test.** `test_keys_that_mysql_distinguishes_are_distinct_after_an_upgrade`, which is expected to fail for the original
table.

# Wrong generated values of release 0.4.0 stayed in primary and shard keys

**Found by** the author of the [upgrade of other generated values](upgrade-keeps-wrong-generated-values.md).

**Symptom.** After the upgrade, a row still had a key that its expression does not give.

**Cause.** The job omitted the columns of keys, because new keys move all rows.

**Fix.** The job also compares those columns with their expressions. If one differs, that job fails, and a second one replaces the keys as
`MODIFY` of a key column does. If the new keys collide, a third one computes only the other columns.

**Cost.** One more scan of each table with a generated key. A table with a wrong key is rewritten twice. While its primary indexes are
switched, a write gets [error 1213](upgrade-reports-false-duplicate.md) if its row's correct key is the wrong key of another row.

**Tests.** `FinalizationComputesGeneratedKeysAgainDuringUpdates`, `FinalizationMovesRowsWithAWrongGeneratedShardKey`,
`FinalizationOnlyChecksCorrectGeneratedKeys` and `FinalizationKeepsGeneratedKeysThatWouldCollide`.

# A key change lost the index entries of a row whose old key was updated

**Found by** the model test of the repair after `FORCE`, in 9 of 4,000 seeds. It needs no fault.

**Symptom.** After `ALTER TABLE ... DROP PRIMARY KEY, ADD PRIMARY KEY`, a secondary index missed rows, and a unique one
accepted duplicates.

**Cause.** The backfill goes in the order of the old primary key, so an `UPDATE` of that key can move a row behind it.
The writer then normally adds the entries itself. But the new entries no longer hold the old key, so it saw no change.

**Fix.** An update that relocates a row also writes its entries in all indexes that a key change is building.

**Test.** `UnfinishedChangeTest.ARowThatMovesBehindAKeyChangeGetsItsIndexEntries`.

**It can look like a lost `DELETE`.** An independent model-run fault test of transactions saw that once, before the fix: a
row outlived a committed `DELETE` by a global unique key, during a conversion of its shard key. A `DELETE` through the
incomplete index matches nothing, and the next key change rebuilds the index, so the row seems to return. These steps
give the same history without a fault, on a table with unique keys on `id` and `code`:

1. Change the primary key from `(code)` to `(tenant, id)`, while clients update `code`.
2. Delete the updated rows by `id`. No lookup by `id` finds them then.
3. Run `MODIFY tenant INT UNSIGNED`, and look them up again.

Of about 500 rows, 12 returned on fbb7d93 and 7 on f3e43be. None did with the fix, or with updates of another column.
In the recorded history, the row's last update changed `code`, its last read was by `code`, and the seed requests both
primary keys in that order. The outcomes of those jobs were not recorded, so the attribution is an inference. In about
100 kills of the master and a leaf during the conversion, half of them on f3e43be, no index differed from the rows.

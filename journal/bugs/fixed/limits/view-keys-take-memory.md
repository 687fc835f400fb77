# Long keys of a materialized view took memory outside the budget

**Found by** a review of the [fix for minimums and maximums](view-keys-stayed-in-memory.md).

**Symptom.** With about 200 groups by texts of 250 kB, idle leaves had 173 to 226 MiB, and peaks of 268 MiB with a limit of 256.

**Cause.** The key of a group had its whole `GROUP BY` values, and a leaf keeps the first and the last key of each table file in memory.

**Fix.** The key of a new group has at most 4 KiB and a hash, like that of a value count.

**Cost.** The short keys need cluster version 6. Each long key is hashed and looked up in both forms. A query whose bound for the groups
is longer than 4 KiB reads the table.

**Open.** Entries that were stored before `FINALIZE UPGRADE` keep their whole keys until the view is created again.
`UnfinalizedViewTest.WholeKeysStayExactButAreNotShortened` expects that.

**Tests.** `MaterializedViewTest.LongGroupsHaveShortKeysAndStayExact` and `test_long_keys_of_a_view_are_not_in_the_list_of_table_files`.

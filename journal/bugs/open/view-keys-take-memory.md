# Long keys of a materialized view take memory outside the budget (open)

**Found by** a review of the [fix for minimums and maximums](../fixed/limits/view-keys-stayed-in-memory.md).

**Symptom.** With about 200 whole keys of 750 kB, idle leaves had 173 to 226 MiB, and peaks of 268 MiB with a limit of 256.
`GROUP BY` values are always whole keys. So are the minimums and maximums that were stored before `FINALIZE UPGRADE`.

**Cause,** from reading the code. The first and the last key of each table file are in the manifest and in the slices, which are
always in memory.

**Test.** `test_long_keys_of_a_view_are_not_in_the_list_of_table_files` is expected to fail.

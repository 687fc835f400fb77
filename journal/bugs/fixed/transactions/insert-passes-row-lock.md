# An INSERT did not wait for the holder of its duplicate

**Found by:** the independent model-run test of [the fix for deadlocks on one
row](sharded-row-deadlock.md), which had caused it for global keys.

**Symptom:** It got error 1062 at once although the holder then deleted the row, and its transaction could
deadlock with that holder.

**Cause:** Searches no longer locked an entry that exists, but an insertion locked only the entry.

**Fix:** A rejected insertion keeps no lock on the entry. It locks the row, and repeats its batch if that has
gone. Only error 1062 costs more round trips.

**Test:** `test_insertion_of_a_locked_key_waits_for_its_deletion` in `tests/cluster/transactions/test_locking.py`.

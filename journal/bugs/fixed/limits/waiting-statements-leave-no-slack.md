# Thousands of waiting statements took an aggregator past its memory limit

**Found by** `test_short_statements_are_admitted_beside_waiting_ones`, after other fixes had made the program larger.

**Symptom.** With 8,000 connections and a limit of 128 MiB, the aggregator reached 100.5% of its limit. Release 0.4.0 reached 98.1%.

**Cause.** A running statement was counted with 12 KiB, which is only its three pages of stack. That left no slack for anything else.

**Fix.** It counts with 14 KiB, so a seventh fewer statements can wait before error 1213. The peak fell to 95%. A margin of 4 MiB in the monitor of
the resident size was tried too, and changed none of the peaks that were compared.

**Test.** The test above, which is unchanged.

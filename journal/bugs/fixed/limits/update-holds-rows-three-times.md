# An update of 18 MB exceeded a budget of 32 MiB

**Found by** the fault scenario `large-transactions-with-faults`.

**Symptom.** Error 1197 or 1041.

**Cause.** An update saves its source rows before it writes any. That buffer doubled its capacity, and lived until the
statement ended, beside the written rows.

**Fix.** `RowQueue` keeps the source rows in blocks, and frees each once its rows are written.

**Test.** `test_update_holds_each_row_once`.

# A scan hung at a row over 512 KiB

**Found by** the independent model-run test of replication and storage.

**Symptom.** `SELECT`, mysqldump and `BACKUP` never ended if such a row followed smaller ones.

**Cause.** A split chunk waits for the scan's full credit, but an acknowledgement woke the scan only when the credit
rose from 0.

**Fix.** It also wakes the scan when the credit becomes full.

**Test.** `test_scan_returns_large_rows_that_follow_small_ones` in tests/cluster/limits/test_large_rows.py.

# Readers of one undecided row crowded out other reads

**Found by** load tests with a failover.

**Symptom.** While a row's writer waited for a failover elsewhere, its readers took all of a leaf's fibers for reads.
Other reads that needed a fiber got error 1213.

**Cause.** Each waiting read had a fiber, and the limit is for the whole leaf thread.

**Fix.** Once half of these fibers are in use, a short read ends its fiber for the wait, and gets a new one with the outcome.
It keeps its snapshot. Scans have their own limit. Sharing one run among equal reads would not help readers of different rows.

**Cost.** One allocation for each read that needs a fiber; not measured.

**Test.** `WaitingReadTest`.

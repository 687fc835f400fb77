# The ingestions of a load kept flushes waiting

**Found by** the fault checker on 240 nodes, in `bulk-load-no-master`.

**Symptom.** Near the end of each load, the row store of a busy leaf stalled for 5 to 10 s, and other clients' writes got error
1213.

**Cause.** Each partition's ingestion rewrites the manifest under the mutex of `LevelEditor`, with several syncs. An ingestion
thread locked the `std::mutex` again before a woken waiter could run. A trace on 30 nodes showed 21 ingestions in 2.1 s without a
flush, up to eight of them in a row from one thread. The installation of copied partitions and series of short compactions take
the mutex in the same way.

**Fix.** `QueuedMutex` passes the lock to the first waiter, and a flush goes to the front of the queue. So a flush waits for at
most one other change.

**Cost.** None was measured.

**Test.** `LevelEditorTest.FlushGoesFirstAndOtherChangesKeepTheirOrder`.

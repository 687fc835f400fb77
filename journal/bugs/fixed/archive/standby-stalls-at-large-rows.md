# A standby stopped advancing at large rows

**Found by** an independent model-run test of feature interactions.

**Symptom.** Both clusters had 128 MiB and 64 partitions, and a client inserted 120 rows of 4 MB. The standby's leaves reached
304 MiB, and had applied none of the rows 70 s later, with the error "overloaded with writes".

**Cause.** Each job thread ran 16 tasks of any size. One refused part of a row ended the round, and the next repeated the same burst.

**Fix.** A task whose next read exceeds 1/256 of the memory budget first waits for a slot, of which a job thread has one for each
128 MiB of the budget, and at least one. A refused part is repeated for 3 s. The same run then peaked at 112 MiB, and caught up in 19 s.

**Cost.** With a budget below 2 GiB, fewer partitions apply bulk writes at a time. A task's first large read takes a second request.

**Test.** `test_standby_applies_large_rows_of_many_partitions_with_little_memory`.

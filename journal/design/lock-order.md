# Locking in key order

Applications avoid deadlocks in MySQL by locking rows in key order. A statement here locks its partitions in parallel, so
two statements with the same sorted keys can each get one row. Only the first locking statement of a transaction ran again
as a victim. With 12 clients that insert a row and then lock 4 of 40 keys, 230 of 6,451 transactions got error 1213.

Only the chosen option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Lock one key or partition at a time | A round trip for each, also without contention. A scan does not know its keys |
| Try all partitions without waiting; after a conflict, release and go in partition order | Avoids the detection delay, but repeats work at every conflict, and still deadlocks with a client that locks one key in each statement |
| Let every victim release its statement's locks, as writers of reference tables did | A real deadlock is reported only after all attempts, which had cut commits to a third there |
| The same, but only if that ends the cycle | Chosen |

A statement's locks are revocable from its first call to several partitions on, so point statements keep row sharing and
record nothing. A branch notes the sizes of its lock lists before that call. A probe says whether the lock that it follows
is newer than that, and only then does the holder count as a victim that can run again. A cycle among transactions that
lock in key order has such a lock, because only a parallel call waits for a lower key than one that it holds.

Among such victims, the one that has lost the fewest deadlocks gives way. Age would not do, since a first statement gets a
new start timestamp with each attempt. Against clients that lock one key in each statement, the parallel statement is the
only possible victim, and a wide one could lose for ever. So after 32 losses, a limit that was not tuned, another
transaction gets error 1213.

The same load now has no error in 6,322 transactions. Without contention, the cost is two bytes in each write call and no
message. Each cycle still stands for at least the 4 ms until its first probe.

**Limits.** A statement that has sent rows cannot run again, and spilled locks cannot be released.

**Tests.** `LockContentionTest` and `RevocableLockTest`.

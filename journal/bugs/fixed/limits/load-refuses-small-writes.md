# Large writes made the leaves refuse small ones

**Found by** an independent model-run test of the storage engine, and by the fault checker on 240 nodes.

**Symptom.** During a `LOAD DATA` of 3 million rows with three indexes, on leaves with 128 MiB, up to a quarter of another
client's small writes got error 1213, "overloaded with writes". So did statements beside inserts of 1 MiB.

**Cause.** Only staged commits waited for `IsWriteBacklogged()`. The runs of a load, and every other write of up to 8 MiB, went
on until `IsWriteStalled()`. One of them then used up the 256 KiB that `CommitPipeline::AdmitWriter` keeps for small writes.

**Fix.** `StoreBackpressure` delays a call whose branch grows past a multiple of 64 KiB while the store is backlogged. It delays
one whose values grow past a multiple of 4 KiB while the store is stalled, which covers the short runs of a load with many
partitions. A record counts against the reserve with at most 4 KiB, because a transaction can pass the wait and commit after a
stall has begun. The same load now causes no error, against 197 in 2,115 small writes, and the test took 34 s against 32 s.

That was not enough for `bulk-load-no-master` on 240 nodes, where 1,137 writes still got the error. The checker's own clients
rewrite 32 rows of one pair over a thousand times per second, and those rows grow by 8 bytes each time. At 3 KiB they used
up the reserve by themselves, in a stall of about 2 s. So small writes now wait too once the reserve is used up.

**Cost.** A delayed write keeps its row locks. Refusals begin 5 s into a stall, where they used to begin with the end of the
reserve. They then include the first large write of a stall, which used to succeed.

**Test.** `StoreBackpressureTest`.

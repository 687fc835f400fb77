# AUTO_INCREMENT without a master or a single pair

This is the mode `UNORDERED`. [Ordered values](ordered-ids.md) use the same allocators.

## Problem
Values must be unique, fit `TINYINT`, be dense for one loader (sysbench assumes 1 to N), stay above
explicit values, and keep coming when the master or any pair is lost.

## Options
These were compared on paper; only the last was built.

| Option | Defect |
|---|---|
| A counter in the cluster map | Needs the master |
| A counter in one partition | Its pair stops all inserts |
| Node id and time in the value | Not dense, and needs 64 bits |
| A majority of three counters | Needs three pairs, and knowledge of placement that this layer lacks |
| Stripes of values that eight allocators own in turn | Chosen. It loses the rest of a stripe when its owner is unavailable |

A stripe cannot depend on the column's type, because `ALTER TABLE` can change that. So stripes grow
with the value: 16 values at first, eight stripes to each power of two, and at most 2^20.

## Block size
A fixed block is wrong at both ends. With 1,000, two test connections see ids 1 and 1001, and 40
aggregators exhaust a `SMALLINT` in two restarts. With 1, every insert costs a replicated write.
The size doubles with each claim within a second and halves with each idle second. In the tests,
two aggregators use all 127 values of a `TINYINT` in order, and 1,000 single-row inserts after a
load make fewer than 20 claims.

## Explicit values
An explicit value can lie in a block that another aggregator holds. Revoking blocks would need a
broadcast, or leases, on every explicit insert. Instead:

1. An explicit value above the aggregator's block raises the allocators.
2. A block is checked against its allocator after a second, and before its first use after explicit
   values. A block that is no longer the highest is dropped.
3. If a generated value still hits a unique key, the statement takes a new block and runs again.
   `REPLACE`, `IGNORE` and upserts treat that hit as a collision too; as a duplicate it would
   overwrite an unrelated row.

## Columns without a unique key of their own
With `PRIMARY KEY (tenant, id)` nothing detects the collision, and a value could repeat within that
second. Only the last option was built.

| Option | Defect |
|---|---|
| A hidden global unique index | Every insert becomes a transaction of two partitions, and it would refuse explicit duplicates that MySQL accepts |
| No blocks | One more replicated write for each insert |
| Revoking blocks by broadcast | Still needs a lease for an aggregator that is cut off |
| Blocks are leases of 100 ms | Chosen |

A block is renewed after 50 ms, which costs one write and three reads for each aggregator and table.
An explicit value above the part that is known to be exclusive raises all allocators to the end of
its aggregator's block, and then waits out one lease. The allocators count leases, so the wait is
skipped unless another aggregator took one since the last wait. A restore, a parallel load of explicit
values through several aggregators, and mixed inserts through one aggregator therefore never wait.

The lease is checked against the start of `Generate()`, not against the current time. An explicit value
that is acknowledged later is concurrent with the statement, and a claim that takes longer than a lease
still makes progress.

## Lost pairs
A lease alone is not enough: the owner of the value's stripe can miss the raise, return, and hand the
value out. At first a leased claim read three other allocators, and a raise needed five of the eight. On
two pairs, losing one then refused explicit values everywhere; on three, losing two refused all inserts.

No quorum of allocators can serve each pair alone, so a second store is needed.

| Option | Defect |
|---|---|
| Go on without a quorum | A generated value can repeat an explicit one |
| The aggregators' memory | Lost by a restart, and missed by one that is cut off |
| Always the cluster map | Inserts would need the master |
| The cluster map, only while an allocator is unavailable | Chosen |

A raise reaches all allocators, or else at least one and the map. A claim reads all allocators, or else at
least one and the map. Any two of these sets intersect. The raise returns once a majority of the voters has
published it, so a claim can read it without a master.

The price: a renewal reads seven allocators instead of three, and an explicit value now fails while there is
neither a master nor every allocator, where five allocators were enough. No quorum system has both properties.

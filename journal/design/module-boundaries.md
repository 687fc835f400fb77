# Module boundaries, fibers and the runtime

## Problem

The protocols must run unchanged in a deterministic simulator, SQL needs to wait in the middle of an
expression (a correlated subquery, a foreign key check, a row lock), and the two halves should be
testable without each other.

## What was read

- PacificA, in the summary by MIT's distributed systems reading group: a separate authority owns the
  configuration, and the primary commits when all replicas have a record.
- Elasticsearch's notes on allocation ids: promoting "any copy" loses data, so the metadata names
  the copies that are in sync. We add a boot id, because a copy can return with an old disk.
- SingleStore's high-availability manual: in paired mode each leaf is primary for some of the
  pair's partitions and replica for the others, and voting aggregators elect a master.

## Decisions

**Opaque programs over key-value data.** The transaction layer runs byte strings that it does not
understand. The alternative, a transaction layer that knows rows and indexes, would have put the
catalog and the executor into every simulator run. With the boundary in `src/access`, each half was
developed against a fake of the other, and the first cluster of the joined program loaded, ran and
verified the marketplace workload.

**Log records are blind key-value writes.** Prepared transactions, request results and schema fences
are ordinary keys with a reserved prefix. Replicas, catch-up and moves therefore copy bytes and have
no transaction logic. Writing those keys to RocksDB would add a put and a delete on both copies to
each write, an estimated 35 µs at 8.7 µs each, so they stay in memory between checkpoints.

**Fibers for statements, callbacks for protocols.** C++20 coroutines would have made every operator
and every expression function a coroutine, since any of them can reach a subquery. Running a
statement again after each wait is quadratic for a multi-row write with many cache misses. A fiber
costs a pooled stack only while a statement runs, so an idle connection has none. These options
were weighed, not measured.

**A reference table has a copy in every partition**, not one per leaf. That costs 16 times the space
and write work of a copy per leaf at 16 primaries per leaf. In exchange a partition is
self-contained: moves, catch-up, snapshots and failover need no special case, and a new leaf needs
no separate copy step. Revisit this if reference tables grow beyond some megabytes.

**Simulation at the level of bytes.** The simulated network carries byte streams and the simulated
disk holds blocks, so framing, handshakes and log recovery run in the simulator too.

## Wrong guesses

- We expected RocksDB 7.8 to answer a cache-only `Get` of an uncached block with an empty value, as
  `KeyMayExist` does. A test showed that it returns `Incomplete`, and the test stays.
- `SSL_VERIFY_PEER` on the server side of a pre-shared-key handshake fails with "session id context
  uninitialized". Only the client needs it, to refuse a server that offers a certificate instead.

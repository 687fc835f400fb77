# The structure of the transaction engine

## Problem

A review traced an autocommit `UPDATE` and a `COMMIT` through the code. The protocol was one round trip and one record, but
the code hid that. `Call` had 12 flags and was a read, a write, a lock upgrade or a prepare. `Prepare` was four requests.
`Partition` had 45 fields for seven jobs, `CommitParticipant` five jobs, and the commit happened in `RunAndWait`.

## Decisions

- **One message for each request.** The flags that remain are options: `LockOptions`, `DeadlockPolicy` and `RowSharing`.
  The alternative, one `Write` with a commit mode, would have kept the branches in the executor that made it hard to read.
- **`Partition` owns parts that do not refer to each other.** The single queue of pending records had coupled ceilings and
  write sets; each part now keeps its own.
- **One class for each job of the commit protocol.** They still run on fibers. A rewrite as state machines without I/O would
  have replaced code that thousands of simulated runs have checked, and the simulator already makes fibers deterministic.
- **`CommitRound` ends every commit with votes.** The one-round `INSERT` stays as a message, because it saves a round trip.
  The autocommit write keeps its own function: it has no votes, can be cancelled, and returns an output.
- **Two retry loops have effects on a session, and one place undoes them.** Planning and execution cannot share a loop,
  because schema jobs and loads run plans without a SQL session. Rerouting and the repeated run of a shared row change nothing
  in the session. `RetryReason` travels in a `Status`: a separate result type would have changed every operator's signature.
- **A 4-byte length before each message.** A varint would need a second pass or a move of the bytes.

## Cost

Instructions for each operation, counted by Cachegrind over 4,000 operations of 8 clients on `ScriptedCluster`. That includes
the coordinator, the engine, the RPC layer and the simulator, and no SQL or real storage.

| Operation | Before | Restructured, with typed records | After tuning the codec |
|---|---|---|---|
| Read of one key | 12,292 | 12,108 | 11,797 |
| Autocommit write | 28,836 | 29,436 | 28,523 |
| Two writes and a two-phase commit | 112,629 | 115,006 | 111,214 |

The record headers cost about 600 instructions each. The tuning inlined one-byte varints, kept short strings and OK statuses
in the encoder's stack buffer, and replaced a byte loop in `MetadataKey`.

On real processes, 0.3.0 and this release ran the marketplace side by side at 20,000 statements/s for 20 s, once, on a busy
machine. They took 99,346 and 100,052 CPU samples, a difference of 0.7% for all changes of the release. User time rose by 4%,
and encoding the headers took 0.13% of the samples.

# Locks that pass to another session

## Problem
Locks live in memory: row locks on a primary, user-level locks on an aggregator. A failure must free
them, and their holder may still be running. An outside check of 0.2.0 found two holders that were
never told:

- `SELECT ... FOR UPDATE` without a write, across a failback. `COMMIT` sent nothing and returned OK.
- `GET_LOCK` on an aggregator that was paused for 2 s. Afterwards two sessions reported ownership.

## Row locks
| Option | Verdict |
|---|---|
| Every branch logs a prepare record | A transaction that only locks would pay a replicated sync |
| A branch without writes only confirms its locks under the lease, before the others prepare | One more round trip, and unsafe: see below |
| Confirm if the transaction has no write at all; otherwise every branch prepares | Chosen. A transaction with a write sends the same messages as before |

The second option was the plan. Take a transaction that locks a parent, counts its children with a plain
read, and inserts a child in another partition. It confirms the lock; the parent's partition fails over;
a second transaction gets the lock and counts the children; only then does the first one's prepare
arrive. Both commit. A prepare record carries the lock to the next primary, so that cannot happen.
`LostLockTest` scripts it.

## User-level locks
| Option | Verdict |
|---|---|
| Row locks on leaves | Every failover and failback would end locks that migrations hold for minutes |
| A lease from the master | Locks would end whenever there is no master. And a holder can pause between checking its lease and sending a write |
| Ask the master before each commit | The same pause, and writes would need the master |
| Fencing tokens | Chosen |

The map records the last version that declared each node down. A session's token is the version with
which it got its lock, and precedes each of its requests; other sessions send nothing. A leaf refuses a
commit whose aggregator was declared down after the token.

That alone leaves a gap: a leaf with an old map accepts the old holder's write after the new holder has
read the row. So a leaf also holds back the new holder's requests until it has that holder's map, and
until the records that were in flight at that moment are committed. Whatever the old holder still
commits is then ordered before everything that the new one sees.

The old holder's connection is closed, as in MySQL, where a lock ends only with its connection. Error
1213 alone would be wrong, because retry loops would go on without the lock.

`RELEASE_LOCK` is to such a lock what `COMMIT` is to a row lock: the last chance to tell a client that
guarded outside work. So it asks the master. An aggregator that is cut off cannot tell that from a missing
master, so the function fails in both cases.

Reading the code found two more faults. An aggregator that was down in its own map still granted locks,
although the others no longer asked it. And one with an old map could skip an aggregator that had come
back; claims now carry their map version, and a thread that has seen a newer one waits for it.

# Row expiration resumed before a dump was loaded

**Found by** a review of the [pause of row expiration during loads](expiration-during-dump-load.md).

**Symptom.** Parents were deleted before their children arrived if no connection loaded for 30 s, if the foreign keys were added after the
data, or if the loader's aggregator could not reach the master.

**Cause.** The pause was only a lock in memory, which ended 30 s after its last connection. The master consulted only its own copy of the locks.

**Fix.** The master records each pause in the catalog as a *hold*. For six hours, a hold stops the passes over a table that has a row which
had expired before the load began: the source has probably kept that row for a child. The hold ends earlier if the load was short and each
child has rows. Before each slice, the master also asks two leaves for a pause that it has missed.

A longer pause for all tables was rejected, because it would delay each application that creates its tables without foreign key checks.

An independent model-run test of the core found that a former master, once elected again, used its old pass as the start of a later load, and
so ignored the hold. A master now forgets its passes when the term changes.

**Cost.** After a long load, or one without children, such a table can start to expire six hours late. A load adds a few catalog versions,
and each slice one round trip. [A later fix](expiration-during-interrupted-load.md) detects interruptions.

**Test.** `ExpirationHoldTest`.

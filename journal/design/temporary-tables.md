# Temporary tables are on the leaves, but not in the catalog

## The problem

Sylius and Shopware use temporary tables in migrations, and PrestaShop creates one while it serves requests.

## Options

| Option | Consequence |
|---|---|
| An ordinary table with a hidden name | Each creation and removal is a schema job. It needs the master and a round of the voters, and empties the plan cache of every aggregator thread. `DROP` would wait for the session's own transaction |
| Rows in the aggregator's memory | A second implementation of scans, unique keys, savepoints and rollback, and no table larger than memory |
| Rows on the leaves, the definition in the session | Chosen. Programs already carry their table definitions, so the leaves need no change. Writes cost what those of any table cost |

## Storage ids

The only shared state is the assignment of key ranges. Each aggregator thread records one block of 65,536 ids from 2^31 on in the catalog, with its
node and boot. The master deletes a block's rows when that boot has ended. A node that is only declared down keeps its blocks, because it can come
back with its sessions, which would then find their tables empty. A removed node can come back too, so a
[barrier for the block](../bugs/fixed/sql/removed-aggregator-reads-empty-table.md) precedes the deletion.

Ids have 32 bits, and a hundred tables a second with three ids each would exhaust 2^31 of them in 83 days. So a thread reuses its ids, under three conditions:

- The rows are deleted only after the transaction that dropped the table, which could still commit rows to it.
- A transaction gets only ids whose rows were deleted before it started. Its snapshot could otherwise show the rows of another session.
- The ids of a session that has had a commit of unknown outcome are not reused.

A deletion is a log record in every partition, so a thread deletes the ranges of five seconds together.

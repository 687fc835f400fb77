# One executor for the data passes of jobs

## The problem

Schema changes, loads and backups each had their own loop for dividing the partitions, repeating a failed batch and
noticing a cancellation. There were four fan-outs and three retry loops, which differed in ways that nobody had chosen: a
load counted its retries for a whole partition, so a long copy could fail after 150 unrelated errors although it made
progress. Running backfills on the leaves would have needed a change of each.

## The design

`ddl/jobs/task_executor.h` has one `PartitionTask`: an idempotent function that advances a `Cursor`, a test for
cancellation, and limits that count from the cursor's last progress. The table version in each request is the fencing
token. Backfills, rewrites, validations, the storing, copying, merging and ingestion of runs, and the scans of a backup are
such tasks.

One common limit was considered and rejected. A schema job must outlast any outage, because the next master would only start
it again. A load has a client that is sending a file, and fails after 15 s of retries. A backup outlasts the restart of a
pair, and fails after 60 s.

## What was not built

A later change moved the passes [to the leaves](jobs-on-leaves.md). Before it, the tasks ran on an aggregator, and a schema job stored its cursors in the catalog every two seconds. The target is that
the primary of each partition runs the task, and logs the cursor with the batch. That needs a leaf that can start
transactions, because the entries of a global index and the parents of a foreign key are in other partitions. Logging the
cursor alone was rejected: it turns each validation batch, which writes nothing today, into a log record, and gains nothing
while the master still drives the batches. The repair after `FORCE` keeps its own driver.

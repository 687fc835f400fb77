# The log archive

**Problem.** A backup held one moment. A wrong `DELETE` cost every write since, and the loss of both disks of one pair meant
restoring the whole cluster. The goal was under 5 s of writes at risk, without any write waiting for the storage.

## Options and choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| The S3 client | libcurl's SigV4 and pugixml, from Debian, behind `io::Disk`, so backups needed almost no change | The AWS SDK is only on conda-forge, so the package would have to bundle it. Its default credential chain also probes a metadata address |
| The base of a point-in-time restore | The existing logical backup. It restores into any number of partitions, and one table at a time | Row store checkpoints would tie the archive to RocksDB's files |
| The base of a lost pair | A scan of all keys of a partition at one LSN, as for a new replica | A logical backup lacks indexes, other databases and prepared transactions |
| Where a new primary continues | It reads the last object of each stream | Progress records in the log would add an append each second, also during a drain |
| The order of replay | Log order for each key, with an external sort | A merge into commit order holds whole transactions in memory, and would write each version of a row through SQL |
| Definitions in the middle of a job | Remove the parts that are not public | Running the job's rollback steps needs its progress, which is not logged |
| A lost pair | Make it look like a stale disk image, and reuse the forced recovery | A second recovery path |

Only the chosen designs were built, so the rejections rest on these arguments and not on measurements.

## Numbers

With 10,000 statements a second on a busy machine, the last restorable moment was at most 1.18 s old. The leaves used 9.2, 8.3
and 10.5 s of CPU without the archive, and 8.7, 10.4 and 10.5 s with it. The means differ by 6%, which is less than the noise.

## What failed

- The first restore had each row of a reference table once for each partition. A backup reads only partition 0, but every
  partition's log has the writes.
- The S3 file first took only appends. Checked files write their header last.
- `REMOVE LEAF 'a', 'b' FORCE` refused to remove `a` because it was the only current copy of `b`'s partitions.
- The guess that the repair handles any longer log was wrong: it [revived deleted rows](../bugs/fixed/recovery/force-revives-rows-deleted-after-key-change.md).

[Another entry](export-barrier.md) explains which operations wait for the archive.

# Reading the code against what it relies on

The simulator replaces RocksDB, the disk and the network, so it cannot find a wrong assumption about
them. Two reviews read the code that touches them beside their documentation, and then checked the
structure of the tree. The first, before 0.1.0, had RocksDB's source but knew epoll, io_uring,
OpenSSL and most of the MySQL protocol only from memory. The second used the texts: Debian 12's
manual pages for Linux, liburing 2.3 and OpenSSL 3.0, the source of RocksDB 7.8.3 with the later
`HISTORY.md`, and the protocol pages in MySQL's `protocol_classic.cc` for OK, EOF, prepared statements
and binary rows.

## Scans lost rows at a file boundary

RocksDB's `HISTORY.md` lists, under 8.7, a fix for an error "reading from offset 0 of a file from
L1+". In 7.8.3, `MergingIterator::SkipNextDeleted()` and `SkipPrevDeleted()` move a level's iterator
into the next file, and drop that level if the move fails, without looking at its status. Upstream
this takes a disk error. Here it took only a cold cache: reads on the event loop use
`kBlockCacheTier`, for which a miss is an error. The scan went on with the other levels and ended
with an OK status, so it lacked rows, and could have returned older versions from deeper levels. A
blocking scan hid a damaged block in the same way, and those scans also feed backups and new replicas.

No test had seen it, because a level needs two files, and files are 64 MiB. On a store of 400,000
rows of 1 kB in five files, reopened with a cold cache, 133,331 scans of eight rows gave:

| | Scans with missing rows |
|---|---|
| Before | 5 |
| After | 0 |

| Option | Result |
|---|---|
| A newer RocksDB | The right fix in the long run, but Debian 12 has only 7.8.3 |
| `ignore_range_deletions`, which avoids the faulty path | Partitions and tables are dropped with range deletions |
| Seeking again whenever `table_filter` reports a new file | A seek that skips deleted keys takes the same path |
| Counting block cache events through `Options::statistics` | Chosen: a miss that no insertion follows is a failed load, in both read modes |

The first three were rejected by reading, not built. The cost of the last, a virtual call for each
of RocksDB's counters, has not been measured. `storage/rocksdb/block_load_monitor.h` can go once the minimum
version is 8.7. `rocksdb_reader_test.cc` fails without it in both directions and both modes.

## A log write outlives its process

Recovery assumed that a dead process writes nothing. That holds for `pwrite`, but not for io_uring.
A test program submitted a direct write of 16 MiB and killed itself. In 10 of 10 runs the request
still held the file, and its `flock`, after the parent had reaped the process. The lock on the data
directory is on another descriptor, so it is free by then.

A successor can therefore recover up to frame N - 1 and write its own frame N into a new segment,
before the old frame N arrives. At the next start, recovery replayed the old frame, took the new
segment for damage, and cut every acknowledged record in it. The partner would restore them; a leaf
that served alone would refuse service. It takes a disk that delays one write while it completes
others, which is also a reason to restart a node. This order was not provoked on a real disk.
`log_writer_test.cc` writes the block late, and lost three records before the fix.

| Option | Result |
|---|---|
| `flock` on the direct descriptor, and recovery waits for it | A stuck write would also block the restart, and the simulator cannot test it. Not built |
| A boot id in each frame | Changes the stored format. Not built |
| Ignore a frame whose number starts the next segment | Chosen: one more small read per segment, and the same format |

## The MySQL protocol, packet by packet

Reading found less than comparing. A script sent 148 exchanges as raw packets to MySQL 9 and to
Twinleaf, and printed the differences: every column type in both row formats, status flags, 18
collations at login, 19 parameter encodings, cursors, and malformed commands. No stored value
differed. The differences that could break a client are in the next table, and the rest under
"What remains".

## Other mismatches

| Source | Finding | Fix | Test |
|---|---|---|---|
| RocksDB `HISTORY.md`, 9.1 | A cache-only `Get()` returns an empty value for a file that is not open. Only the default of `max_open_files` prevented it | Set explicitly, with the reason | None |
| `docs/operations/backup.md`: a backup is never overwritten | Concurrent backups of different databases to one name all saw an empty directory, and wrote the same manifest. One of them got the internal code 60005 | A file reserves the name; that code becomes 1030 | `test_backup.py`; failed before |
| Other servers' bug reports on `COM_STMT_EXECUTE` | A request for a cursor got the whole result. The protocol allows that, but MariaDB Connector/C then fails every fetch with "Commands out of sync" (reproduced), and Oracle's Connector/J is reported to hang on an empty result (not run) | Read-only cursors and `COM_STMT_FETCH`, in memory, up to 64 MiB | `connection_test.cc`; by hand with Connector/C |
| Semantics of `fsync` | A process killed between `rename` and the directory's sync leaves a vote that is visible but not durable, and its successor acted on it. The log already synced at its start | The control directory is synced at every start | None: the simulated disk makes a rename durable at once |
| `open(2)` | Every file was opened for writing, so a read-only backup could not be read | Such a file is opened for reading | `linux_runtime_test.cc`, when not run as root |
| `PEM_read_bio_PrivateKey()` | For an encrypted key, OpenSSL asks at the terminal | Refused with the cause | `test_client_security.py` |
| `PEM_read_bio_X509()`, `SSL_CTX_add0_chain_cert()` | A damaged or rejected issuer was left out without an error | Refused with the cause | `test_client_security.py` |
| The limits in `docs/guide/clients.md` | Each connection could hold 64 MiB of message, long data and prepared text, with no limit on the sum, and could stall inside a message for 8 hours | Above 256 KiB they count against the limit for buffered rows; a stall ends after `net_write_timeout` | `connection_test.cc` |
| MySQL's packets | A fetch that got exactly the remaining rows closed the cursor, so the next one got error 1421 instead of no rows. PHP's `mysqli` was not affected | Only a short fetch closes it | `connection_test.cc` |
| MySQL's packets | A `latin1` client got column names and errors in UTF-8, and could not select a database with a non-ASCII name | Converted | `connection_test.cc` |
| `COM_SET_OPTION` | A truncated command enabled multiple statements, and an unknown option disabled them | Error 1047 | `connection_test.cc` |
| The error packet | The cut at 511 bytes could split a character | Cut before it | `packet_test.cc` |
| `SSL_key_update(3)`; RFC 8446, section 5.5 | An AES-GCM key may encrypt about 360 GiB, and OpenSSL replaces it only on request. A replication link lives long enough | A key update after 64 GiB | `tls_stream_test.cc` |
| `accept(2)` | It returns the new connection's network errors, each of which paused the listener for 100 ms | Retried at once | None |

## Read without a finding

| Area | Compared with | Checked |
|---|---|---|
| Checkpoints | `options.h`, `db.h`, `WaitForFlushMemTables()` of 7.8.3 | With one column family and no WAL a crash loses a suffix; `Flush()` returns background errors |
| Ingestion | `external_sst_file_ingestion_job.cc`, `FindIntraL0Compaction()`, the level 0 check in `version_builder.cc`, and the fix of level 0 ordering in 7.10 | Older snapshots do not see it. The wrong order needs single deletes. The false report of corruption needs a compaction of ingested files that are newer than a memtable, which leveled compaction never picks. So `SingleDelete()` and `CompactFiles()` must stay unused |
| Later fixes in RocksDB | `HISTORY.md` from 7.9 on, searched for wrong results, corruption and data loss | The retry of a failed flush needs parallel flushes, and `max_background_jobs` of 4 allows one. The others need features that are not used |
| Memtable | `memtablerep.h` | One writer, concurrent readers, no duplicates, no deletion |
| Log | `open(2)`, `io_uring_enter(2)`, `io_uring_submit(3)` | Aligned buffers that live until the completion, one write in flight; a short or failed write, sync or submission ends the process. Catch-up reads through the page cache, which `open(2)` discourages beside direct writes, but frames have checksums, so a stale page only fails that read |
| Sockets | `epoll(7)`, `epoll_wait(2)` | A short read or write of a stream ends the readiness; end of input after data; `EINTR`; a descriptor reused within one batch; `epoll_pwait2` needs Linux 5.11, as the README says |
| TLS | `SSL_get_error(3)`, `SSL_write(3)`, `SSL_has_pending(3)`, `SSL_CTX_set_psk_find_session_callback(3)` | The error queue is empty before a read; read-ahead is drained; writes are never partial; no certificate fallback between nodes; no clear text is accepted after the upgrade |

## Structure

The includes of every library follow the order in `docs/architecture.md`, and no function is unused.
Most similar pieces of code are lists of fields or constants. The real copies now have one definition:

| Review | Copies |
|---|---|
| First | `QuoteString`, `AreNamesEqual`, `IsAscii`, a node lookup, about 20 error codes |
| Second | Three more error codes, character classes, the LZ4 calls with their size check (three times), a retry loop |

The prepared statements of a connection moved from `client_connection.cc` into a class of their own.

## The changes for 0.2.0

Each commit was read for lost writes, wrong results, races, unbounded memory and weakened tests.

| Finding | Fix | Test |
|---|---|---|
| A scan of one leaf thread was split into several calls without a common snapshot, and saw half of a transaction | It is split only with a snapshot | `snapshot_test.cc`; failed before |
| A replaced primary heard "aborted" about a transaction that had committed and been forgotten, so its waiting reader lacked those rows. Two of 800 random seeds found it; 0.1.0 has the same code | It commits a record before it aborts | `failure_test.cc`; failed before |
| A failover brought a prepared branch to a leaf thread whose own branch of that transaction was not prepared yet. A read of both partitions waited for the first and lacked the second. One of 3,200 random seeds found it; 0.1.0 has the same code | The read starts again | `failure_test.cc`; failed before |
| Release 0.1.0 would have opened a directory with the new records and misread them | `control/identity` has version 2 | `test_stored_formats.py`; by hand with the program of 0.1.0 |
| A foreign key from a new `latin1` column to one of 0.1.0 got error 3780 without the cause | The message names it | By hand, on data of 0.1.0 |
| No scripted test covered the two conditions for skipping the lease wait | Two tests | Each fails without its safeguard |

Scripts on a small real cluster found nothing more. They ran counters against a ledger during schema
changes, backups, restores and 21 leaf kills; about 12,400 generated statements beside MySQL 9; changes
of the primary key under writes; and large loads that violate constraints.

`RandomFaultTest` runs 30 seeds by default, which is too few for such races: they appeared once in 400
and once in 3,200 seeds. After both fixes, seeds 10,000 to 18,399 passed. Run that many before a release.

## What remains

- A cursor does not spill to disk.
- Each connection can hold 256 KiB each of message, prepared text and cursor rows outside the memory limit.
- `CLIENT_INTERACTIVE` and `CLIENT_IGNORE_SPACE` are accepted and have no effect. `COM_FIELD_LIST`
  ignores its pattern and sends no default values.
- Column definitions lack the flags for secondary keys, and many expressions report another length
  than in MySQL. A prepared `SHOW` describes its columns only when it is executed.
- `COM_RESET_CONNECTION` restores the character set of the login; MySQL restores the global one.
- A TLS connection ends without `close_notify`. Both protocols frame their messages, so a truncation is noticed.
- `expression.cc`, `function.cc`, `operand.cc` and `special_operand.cc` use each other, within one library.
- `bind_expression.cc` and `commit_participant.cc` have just over 500 lines.

From reading, not reproduced:

- A primary that restarts between the ingestion of a load and its record commits nothing in that
  partition until it has merged the runs again.
- An aggregator that was removed while it runs is not asked before the lease wait is skipped. Stop
  it first, as `docs/operations/operations.md` says.
- `CHECK REPLICAS` can read rows from the leaf's cache, and then does not notice damage of their blocks.

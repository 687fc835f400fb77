# Journal

The [manual](../README.md#documentation) describes the product as it is. The journal records how it got there. An entry
describes the code at the time of writing, so its names and figures can be out of date.

| Directory | Each file has |
|---|---|
| `design/` | One design decision or audit: the problem, the options with their measurements, and the reason for the choice |
| `bugs/open/` | One bug of the [known issues](../docs/known-issues.md): its cause, what was tried, and its expected-failure test |
| `bugs/fixed/SUBSYSTEM/` | One fixed bug: its symptom, cause, fix and test |

<!-- scripts/check_documents.py --update-index generates the rest. -->

## Design decisions

- [Audit: no input reaches an abort](design/abort-audit.md)
- [Admission control](design/admission-control.md)
- [The aggregator's cost for each statement](design/aggregator-cost.md)
- [Atomic commit and exactly-once writes](design/atomic-commit.md)
- [AUTO_INCREMENT without a master or a single pair](design/auto-increment.md)
- [The cores of scans and compactions](design/background-affinity.md)
- [Backup format and restore](design/backup.md)
- [The baseline and what later changes gained](design/baseline.md)
- [Speculative column batches](design/batch-scans.md)
- [Batched cascades and queue claims](design/batched-cascades.md)
- [The binary log, and replication from MySQL](design/binary-log.md)
- [Loading more rows than a transaction holds](design/bulk-load.md)
- [Busy polling](design/busy-polling.md)
- [Client sessions](design/client-sessions.md)
- [Snapshots from a cluster clock](design/cluster-clock.md)
- [Cluster versions](design/cluster-versions.md)
- [Reading the code against what it relies on](design/code-review.md)
- [One table of coercion rules, and function ids](design/coercion-table.md)
- [MySQL's collation weights](design/collations.md)
- [One order of commits for all reads](design/commit-order.md)
- [Making the references to a common table agree](design/common-tables.md)
- [Comparing concurrent transactions with MySQL](design/concurrency-testing.md)
- [Concurrent increments](design/concurrent-increments.md)
- [Keeping trouble from adding load](design/control-plane-load.md)
- [The rate of restoring a copy](design/copy-rate.md)
- [One scheduler for each thread](design/cpu-scheduler.md)
- [Deadlocks and overload](design/deadlocks-and-overload.md)
- [Degraded nodes](design/degraded-nodes.md)
- [Delays only near saturation](design/delays-by-utilization.md)
- [Ranges and joins from conditions of another form](design/derived-conditions.md)
- [Testing answers against MySQL](design/differential-testing.md)
- [A short edit cycle, and checked documents](design/edit-cycle.md)
- [Immutable push operators over one slot array](design/execution-model.md)
- [What waits for the log archive](design/export-barrier.md)
- [Failover time](design/failover-time.md)
- [Failure detection](design/failure-detection.md)
- [Fewer partitions and rounds for each read](design/fan-out.md)
- [The fault figures of release 0.3.0](design/fault-figures-of-0.3.0.md)
- [A takeover fences all witnesses](design/fence-quorum.md)
- [Range locks with a filter](design/filtered-range-locks.md)
- [Finding collapses: the retry loop, simulated CPU time and the peak scenario](design/finding-collapses.md)
- [Deciding and reporting transactions after FORCE](design/forced-transactions.md)
- [Full-text indexes are local, and rows are ranked from their text](design/fulltext-index.md)
- [Generated columns are always stored](design/generated-columns.md)
- [Group commit and short poll intervals](design/group-commit.md)
- [Heavy clients](design/heavy-clients.md)
- [The host's environment](design/host-environment.md)
- [The order of rows without ORDER BY](design/implicit-order.md)
- [The independent check](design/independent-check.md)
- [Choosing an index](design/index-choice.md)
- [Row passes on the leaves, and indexes from sorted runs](design/jobs-on-leaves.md)
- [Where joins run, and in which order](design/join-planning.md)
- [Large commits](design/large-commits.md)
- [REPEATABLE READ without pinning every leaf](design/lazy-snapshots.md)
- [The tail latency at 100,000 statements a second](design/leaf-tail-latency.md)
- [Reading files for LOAD DATA](design/load-data.md)
- [Finding the connection that holds a lock](design/lock-diagnostics.md)
- [A quorum for the expiry of a table lock](design/lock-expiry-quorum.md)
- [Locking in key order](design/lock-order.md)
- [Promised locks](design/lock-promises.md)
- [Lock scheduling and handover](design/lock-scheduling.md)
- [The log archive](design/log-archive.md)
- [Retaining and reading the log](design/log-retention.md)
- [Witnesses store the records of a solo primary](design/log-witnesses.md)
- [Lookup indexes and unsharded tables](design/lookup-indexes.md)
- [Locks that pass to another session](design/lost-locks.md)
- [The replicated map and the election](design/map-register.md)
- [The cost of a version of the map](design/map-versions.md)
- [Materialized views as a log and stored groups](design/materialized-views.md)
- [Merged reads](design/merged-reads.md)
- [Module boundaries, fibers and the runtime](design/module-boundaries.md)
- [Rotating the cluster secret, and testing upgrades](design/online-maintenance.md)
- [Online schema changes](design/online-schema-changes.md)
- [Ordered AUTO_INCREMENT values](design/ordered-ids.md)
- [Own writes on top of a snapshot](design/own-writes.md)
- [An ordered cache of pages above RocksDB](design/page-cache.md)
- [The pair protocol](design/pair-protocol.md)
- [The types of prepared parameters](design/parameter-types.md)
- [The parser and the plan cache key](design/parser-and-plan-cache-key.md)
- [Storing passwords for caching_sha2_password](design/password-storage.md)
- [Placement and planned moves](design/placement.md)
- [Binder, logical plan, optimizer and planner](design/planner-stages.md)
- [The poll interval](design/poll-interval.md)
- [One share of the CPU for all long queries](design/query-pacing.md)
- [Range locks](design/range-locks.md)
- [The fixes of a refused submission](design/refused-submission.md)
- [Evidence after a restart](design/restart-evidence.md)
- [Making RocksDB cheap enough](design/row-store.md)
- [Copying stored segments](design/segment-copies.md)
- [The full topology on separate machines](design/separate-machines.md)
- [Plans address one flat array of slots](design/slot-plans.md)
- [Snapshots across leaves](design/snapshots.md)
- [Transactions that exceed the memory](design/spilled-transactions.md)
- [Spilling operators](design/spilling-operators.md)
- [How SQL answers are checked](design/sql-answers.md)
- [SQL in the simulator](design/sql-in-the-simulator.md)
- [The standby cluster](design/standby.md)
- [Statements that were accepted without their effect](design/statements-without-effect.md)
- [Statistics and costs](design/statistics.md)
- [An LSM tree of our own beside RocksDB](design/storage-engine.md)
- [Refills, dropped data and queues in RocksDB](design/storage-recovery.md)
- [Stored programs](design/stored-programs.md)
- [Table locks](design/table-locks.md)
- [One dependency graph and one validator for published tables](design/table-validator.md)
- [One executor for the data passes of jobs](design/task-executor.md)
- [Temporary tables are on the leaves, but not in the catalog](design/temporary-tables.md)
- [Where the time goes at full size, in release 0.4.1](design/time-at-full-size-0.4.1.md)
- [Time by phase](design/time-by-phase.md)
- [Where the time goes on one machine, during the work on release 0.5.0](design/time-on-one-machine-0.5.0.md)
- [TLS records without libssl, and why that was reverted](design/tls-records.md)
- [The structure of the transaction engine](design/transaction-engine-structure.md)
- [Typed log records and close records](design/typed-log-records.md)
- [Reads of rows that are not in memory](design/uncached-reads.md)
- [Attempts to reproduce the unexplained observations of release 0.4.0](design/unexplained-observations.md)
- [Only copies of 0.2.0, whose disks cannot be verified](design/unverifiable-disks.md)
- [Values, keys and expression evaluation](design/values-and-keys.md)
- [Wake-ups and send coalescing](design/wake-ups.md)
- [The write-ahead log and catch-up](design/write-ahead-log.md)
- [What compactions write](design/write-amplification.md)
- [The user code of a write](design/write-cost.md)
- [One write path for leaves and aggregators](design/write-path.md)

## Open bugs

- [The archive's storage delays recoveries and key changes (open)](bugs/open/archive-delays-recovery-and-key-changes.md)
- [Damage in a large base copy is found late (open)](bugs/open/base-copy-damage-found-late.md)
- [A missing record ends the binary log for new snapshots too (open)](bugs/open/binary-log-cannot-skip-a-gap.md)
- [The binary log loads some large values whole (open)](bugs/open/binary-log-converts-indivisible-values.md)
- [A catalog that is already too large exceeds the memory limit (open)](bugs/open/catalog-exceeds-memory-limit.md)
- [A channel computes virtual values in UTC (open)](bugs/open/channel-computes-virtual-values-in-utc.md)
- [A channel misses some differences between its tables and the source's (open)](bugs/open/channel-misses-differences-of-tables.md)
- [CHECKSUM TABLE differs from MySQL's for some indexes on expressions (open)](bugs/open/checksum-of-some-expression-indexes.md)
- [A failure of the cluster clock's server delays writes and can refuse a snapshot (open)](bugs/open/clock-server-failure-disturbs-clients.md)
- [Three kinds of deadlock do not occur in MySQL (open)](bugs/open/deadlocks-that-mysql-avoids.md)
- [A definition beyond some limits of MySQL stops a replica (open)](bugs/open/definition-exceeds-limits-of-replica.md)
- [A leaf that is degraded for lack of space keeps dropped tables (open)](bugs/open/degraded-leaf-keeps-dropped-table.md)
- [Deletions free no space if no merge fits on the disk (open)](bugs/open/deletions-lack-room-for-merge.md)
- [Row expiration resumes before a long interruption of a load has ended (open)](bugs/open/expiration-during-late-load.md)
- [Row expiration pauses for longer than it must (open)](bugs/open/expiration-resumes-late.md)
- [Nine fault scenarios failed on 240 nodes (partly open)](bugs/open/fault-scenarios-on-240-nodes.md)
- [Deleting a parent, or finding its children, needs every partition](bugs/open/foreign-key-needs-all-partitions.md)
- [A new index cannot take the name of a foreign key's implicit index (open)](bugs/open/implicit-index-keeps-its-name.md)
- [An aggregator that is isolated with a pair ignores later locks and account changes (open)](bugs/open/isolated-minority-ignores-locks.md)
- [A schema job holds a very large row for over 300 ms (open)](bugs/open/job-holds-large-row.md)
- [Some digits that MySQL keeps in DOUBLE(M,D) are rounded (open)](bugs/open/kept-digits-are-rounded.md)
- [The further digits of a DOUBLE(M,D) give other results than in MySQL (open)](bugs/open/kept-digits-give-other-results.md)
- [A large commit delays the readers of the log (open)](bugs/open/large-commit-delays-log-readers.md)
- [Compactions and writes of large rows take uncounted memory (open)](bugs/open/large-rows-in-many-runs.md)
- [A column of release 0.2.0 with colliding keys keeps its former weights (open)](bugs/open/legacy-column-keeps-its-weights.md)
- [Rows stay locked if a commit loses a pair and its aggregator (open)](bugs/open/locks-after-pair-and-aggregator-loss.md)
- [The leaves can take days to find a lost object of a large archive (open)](bugs/open/lost-archive-object-is-found-late.md)
- [A pair that is lost during the switch to a new key or sequence blocks some statements (partly open)](bugs/open/lost-pair-during-switch.md)
- [mydumper 0.10 omits columns with an expression default (open)](bugs/open/mydumper-omits-columns.md)
- [After a forced election, a stale partner does not take over (open)](bugs/open/no-takeover-after-forced-election.md)
- [A replica's table is incomplete while its rows are numbered (open)](bugs/open/numbering-truncates-table-of-replica.md)
- [A leaf that had the only copy under release 0.2.0 can serve from a stale disk image (open)](bugs/open/only-copy-of-old-release-is-unverified.md)
- [A partitioned aggregator admits a dropped account (open)](bugs/open/partitioned-aggregator-admits-dropped-account.md)
- [Planned moves failed fan-outs and transactions](bugs/open/planned-moves-fail-statements.md)
- [Rare expressions with operands of unrelated types differ from MySQL (open)](bugs/open/rare-mixes-of-operand-types.md)
- [Three rare definitions give other values on a replica or in a channel (open)](bugs/open/rare-values-differ-in-replication.md)
- [Two transactions deadlocked on one row of a reference table (partly open)](bugs/open/reference-row-deadlock.md)
- [Without a master, a healthy pair cannot resolve a commit while two of its witnesses are down (open)](bugs/open/resolution-needs-witnesses.md)
- [A solo leaf with two witnesses stops if one is down and the other restarts (open)](bugs/open/restarted-one-of-two-witnesses.md)
- [A restore takes the first occurrence of an ambiguous time (open)](bugs/open/restore-takes-first-occurrence.md)
- [A damaged block of a dropped partition ends a RocksDB leaf (open)](bugs/open/rocksdb-reads-dropped-partition.md)
- [A damaged checkpoint keeps a RocksDB leaf with a half-full disk from starting (open)](bugs/open/salvage-lacks-space.md)
- [Some statements fail without a master (partly open)](bugs/open/service-without-master.md)
- [A generated value of NO_UNSIGNED_SUBTRACTION stops a replica (open)](bugs/open/signed-subtraction-stops-replica.md)
- [A leaf without its partner depends on other nodes (open)](bugs/open/single-leaf-needs-evidence.md)
- [Some refusals take seconds (open)](bugs/open/slow-refusals.md)
- [A snapshot failed on a healthy partition while another leaf was down](bugs/open/snapshot-refused-during-failover.md)
- [A view lacks some attributes of its columns, and an index cannot replace that of a foreign key (open)](bugs/open/some-definitions-differ-from-mysql.md)
- [Some expressions in a definition ignore the collation of their table (open)](bugs/open/some-definitions-ignore-table-collation.md)
- [Wrong generated values of release 0.4.0 stay in referenced columns and in columns that depend on their writer (open)](bugs/open/some-generated-values-stay-wrong.md)
- [STORED columns differ if MySQL copies a table because of its history (open)](bugs/open/some-table-copies-are-not-recognized.md)
- [Some writes store other values than MySQL, or report other counts (open)](bugs/open/some-writes-differ-from-mysql.md)
- [Outages and stalls on 240 nodes (partly open)](bugs/open/stalls-on-240-nodes.md)
- [A standby refuses logins without TLS after only its source has rotated the secret (open)](bugs/open/standby-lacks-rotated-secret.md)
- [A table lock needs most of its arbiters to continue or to end (open)](bugs/open/table-lock-needs-arbiters.md)
- [Open table files keep their descriptors when the cluster grows (open)](bugs/open/tables-keep-descriptors.md)
- [A takeover needs all witnesses and a master (open)](bugs/open/takeover-needs-all-witnesses.md)
- [A locking read that cannot spill can get error 1041 or 1197 instead of 1114 (open)](bugs/open/unspilled-locking-read-hides-full-disk.md)
- [An unusable log archive stays set if its aggregator fails (open)](bugs/open/unusable-log-archive-stays-set.md)
- [An operand that the result does not need can fail the statement (open)](bugs/open/unused-operand-causes-error.md)
- [Some comparisons with a variable get a needless error 1267 (open)](bugs/open/variable-has-conflicting-collation.md)

## Fixed bugs: archive

- [A partition that moved could leave a gap in the log archive](bugs/fixed/archive/archive-gap-after-move.md)
- [The archive joined two histories after all nodes returned to older disks](bugs/fixed/archive/archive-joins-two-histories.md)
- [Starting the log archive waited 81 s for a silent store](bugs/fixed/archive/archive-start-waits-for-silent-store.md)
- [A backup succeeded with an unreadable manifest](bugs/fixed/archive/backup-with-unreadable-manifest.md)
- [One leaf's wall clock deleted the archive](bugs/fixed/archive/clock-jump-deletes-archive.md)
- [One damaged old object stopped the archive](bugs/fixed/archive/damaged-last-object.md)
- [An object that the store lost was not listed as a gap](bugs/fixed/archive/deleted-archive-object.md)
- [An aborted multipart upload counted as a base copy](bugs/fixed/archive/empty-completion.md)
- [Expired objects were reported as lost after the expiry period grew](bugs/fixed/archive/expired-object-is-reported-as-lost.md)
- [Expiry deleted the log that the base copies needed](bugs/fixed/archive/expiry-deletes-log-of-base-copy.md)
- [Expiry deleted backups below the archive's prefix](bugs/fixed/archive/expiry-deletes-nested-backup.md)
- [A gap without a failed request renewed no base copy](bugs/fixed/archive/gap-keeps-base-copy.md)
- [With many streams, a failover stopped the archive and restores timed out](bugs/fixed/archive/inventory-of-many-streams.md)
- [The end of the archive could not be restored while the cluster clock ran](bugs/fixed/archive/listed-end-is-refused.md)
- [Nothing found a base copy that the storage had damaged](bugs/fixed/archive/lost-base-copy.md)
- [One lost log object made a standby unpromotable](bugs/fixed/archive/lost-object-blocks-promotion.md)
- [Release 0.4.0 restored the backups of a finalized cluster](bugs/fixed/archive/old-release-restores-newer-backup.md)
- [A promotion cancelled an upgrade job for good](bugs/fixed/archive/promotion-cancels-upgrade-job.md)
- [A promoted standby lacked three global variables of its source](bugs/fixed/archive/promotion-drops-global-variables.md)
- [PROMOTE STANDBY failed with an error that had ended](bugs/fixed/archive/promotion-fails-with-stale-error.md)
- [A promotion gave an account the privileges of a local account](bugs/fixed/archive/promotion-links-roles-by-name.md)
- [The renewal of a base copy deleted the only one that a standby could use](bugs/fixed/archive/renewal-deletes-usable-copy.md)
- [RESTORE ... UNTIL kept every schema change in memory](bugs/fixed/archive/restore-keeps-all-schema-changes.md)
- [RESTORE ... UNTIL restored another moment after a step of a wall clock](bugs/fixed/archive/restore-until-after-clock-step.md)
- [A rotation of the source's secret broke the logins of its standby without a report](bugs/fixed/archive/rotation-breaks-standby-logins.md)
- [The documented rotation of the secret locked out a standby's own accounts](bugs/fixed/archive/rotation-locks-out-standby-accounts.md)
- [A stalled standby showed no error](bugs/fixed/archive/stalled-standby-has-no-error.md)
- [A standby could not be promoted without its recovery point](bugs/fixed/archive/standby-loses-its-recovery-point.md)
- [A standby stopped advancing at large rows](bugs/fixed/archive/standby-stalls-at-large-rows.md)
- [Two clusters could both activate one archive location](bugs/fixed/archive/two-clusters-share-archive.md)
- [RESTORE ... UNTIL failed for the unknown outcome of any schema change](bugs/fixed/archive/unknown-outcome-fails-restore.md)
- [A remount of the archive's directory lost objects](bugs/fixed/archive/unmounted-directory.md)
- [A base copy that MinIO had damaged was not replaced](bugs/fixed/archive/unreadable-base-copy.md)
- [RESTORE ... UNTIL omitted a schema change from an outage of the store](bugs/fixed/archive/until-omits-schema-change.md)
- [The verification of archived objects used uncharged memory](bugs/fixed/archive/verification-holds-whole-sections.md)
- [One wrong clock changed the archive's end in a cluster with two failure domains](bugs/fixed/archive/wrong-clock-in-two-failure-domains.md)

## Fixed bugs: clients

- [Names in account statements were not validated](bugs/fixed/clients/account-statement-names.md)
- [The host % won over a pattern that starts with a wildcard](bugs/fixed/clients/any-host-precedes-pattern.md)
- [The error of a cascade quoted a value of an unreadable child](bugs/fixed/clients/cascade-error-quotes-hidden-value.md)
- [A JSON error of a cascade quoted a value of an unreadable child](bugs/fixed/clients/cascade-json-error-quotes-hidden-value.md)
- [A column name ran as SQL when a dump was loaded into MySQL](bugs/fixed/clients/column-name-ends-comment.md)
- [Computed results kept the display width of TINYINT(1)](bugs/fixed/clients/computed-tinyint-is-boolean.md)
- [CREATE USER sufficed to take over an administrator](bugs/fixed/clients/create-user-changes-administrator.md)
- [A partitioned aggregator accepted a dropped account](bugs/fixed/clients/cut-off-aggregator-accepts-login.md)
- [CREATE USER ... DEFAULT ROLE granted any role](bugs/fixed/clients/default-role-without-grant.md)
- [After USE, two drivers wrote to the previous database](bugs/fixed/clients/driver-database-tracking.md)
- [A driver's own statement could consume the error of a rolled-back transaction](bugs/fixed/clients/driver-statement-consumes-rollback-error.md)
- [IPv4 clients of an IPv6 socket got the wrong account](bugs/fixed/clients/dual-stack-hosts.md)
- [A dump could have constraints that MySQL refuses](bugs/fixed/clients/dump-has-constraints-that-mysql-refuses.md)
- [The dump of a table with a long name and a constraint did not load](bugs/fixed/clients/dump-has-long-constraint-names.md)
- [mysqldump --all-databases wrote an empty dump](bugs/fixed/clients/dump-of-all-databases-was-empty.md)
- [MySQL refused some definitions of a dump](bugs/fixed/clients/dump-refused-by-mysql.md)
- [A dump with unusual names did not load](bugs/fixed/clients/dump-replaces-names-of-columns.md)
- [A large load reported a repeated key in a long row as a malformed message](bugs/fixed/clients/duplicate-of-long-loaded-row.md)
- [Error messages contained raw bytes](bugs/fixed/clients/error-messages-have-raw-bytes.md)
- [Errors of a view named the objects under it](bugs/fixed/clients/errors-of-views-name-hidden-objects.md)
- [Privileges differed from MySQL's](bugs/fixed/clients/excess-privileges.md)
- [`EXPLAIN` named a materialized view that the account could not see](bugs/fixed/clients/explain-names-hidden-view.md)
- [SET GLOBAL stored the bits of a double](bugs/fixed/clients/global-double-variable.md)
- [SQLAlchemy and Alembic did not see GLOBAL indexes](bugs/fixed/clients/global-index-is-not-reflected.md)
- [New connections missed a completed SET GLOBAL](bugs/fixed/clients/global-variable-delay.md)
- [A grant in the database `*` was global](bugs/fixed/clients/grant-in-wildcard-database.md)
- [KEY_COLUMN_USAGE listed the hidden column of an expression](bugs/fixed/clients/hidden-column-in-key-usage.md)
- [IDENTIFIED WITH left the old password valid](bugs/fixed/clients/identified-with-keeps-password.md)
- [A driver committed half of a transaction after an error of COM_STMT_PREPARE](bugs/fixed/clients/ignored-prepare-error-cuts-transaction.md)
- [mysqlimport got error 1238](bugs/fixed/clients/import-tool.md)
- [A DELETE with a join needed no SELECT on its target](bugs/fixed/clients/joined-delete-needs-no-select.md)
- [A definer that was created after its view needed exactly the view's host](bugs/fixed/clients/later-definer-needed-exact-host.md)
- [A latin1 client could not log in with a non-ASCII name or password](bugs/fixed/clients/latin1-credentials.md)
- [A latin1 dump did not load if a name was not ASCII](bugs/fixed/clients/latin1-dump-with-non-ascii-name.md)
- [A latin1 connection stored text double-encoded](bugs/fixed/clients/latin1-statement-text.md)
- [A latin1 connection stored other bytes than MySQL](bugs/fixed/clients/latin1-variable-parameter.md)
- [The load generator's TLS handshakes stalled its other connections](bugs/fixed/clients/load-generator-blocks-in-handshake.md)
- [Two privileges showed the definitions of all tables](bugs/fixed/clients/lock-privilege-shows-tables.md)
- [LOCK TABLES locked nothing](bugs/fixed/clients/lock-tables-locked-nothing.md)
- [After an error of long data, a prepared statement stored a DOUBLE as an integer](bugs/fixed/clients/long-data-error-loses-parameter-types.md)
- [A new account locked out the last administrator](bugs/fixed/clients/new-account-hides-last-administrator.md)
- [Settings for the next transaction applied to later ones](bugs/fixed/clients/next-transaction-settings.md)
- [An obsolete administrator read all definitions and grants](bugs/fixed/clients/obsolete-administrator-reads-definitions.md)
- [A DATETIME parameter lost its UTC offset](bugs/fixed/clients/parameter-utc-offset.md)
- [Preparing a valid statement ended the aggregator](bugs/fixed/clients/prepare-crashes-aggregator.md)
- [Error 1213 of a prepare kept the transaction open](bugs/fixed/clients/prepare-error-keeps-transaction.md)
- [A prepared SHOW had no columns](bugs/fixed/clients/prepared-show-columns.md)
- [A prepared TRUNCATE ran in another database](bugs/fixed/clients/prepared-statement-database.md)
- [Six gaps in privilege checks](bugs/fixed/clients/privilege-gaps.md)
- [Three protocol options differed from MySQL](bugs/fixed/clients/protocol-options.md)
- [A burst of TLS logins stalled the connected clients](bugs/fixed/clients/reconnect-storm.md)
- [A dropped account's connection became a new account](bugs/fixed/clients/recreated-account.md)
- [A repeated grant of a role kept its admin option](bugs/fixed/clients/regrant-keeps-admin-option.md)
- [A dropped account ran a statement through a removed aggregator](bugs/fixed/clients/removed-aggregator-outlives-drop-user.md)
- [REQUIRE NONE was ignored](bugs/fixed/clients/require-ssl-lockout.md)
- [COM_RESET_CONNECTION replaced the active roles](bugs/fixed/clients/reset-changes-active-roles.md)
- [A restarted aggregator admitted an obsolete administrator](bugs/fixed/clients/restart-admits-obsolete-administrator.md)
- [A restored account got another account's privileges](bugs/fixed/clients/restore-links-foreign-role.md)
- [A value that was read and written back was corrupted](bugs/fixed/clients/result-character-set.md)
- [The result columns of a view named the view's hidden table](bugs/fixed/clients/result-columns-named-hidden-table.md)
- [REVOKE left grants in place](bugs/fixed/clients/revoke-keeps-grants.md)
- [Hints and session settings differed from MySQL](bugs/fixed/clients/session-settings.md)
- [SHOW CREATE ignored ANSI_QUOTES](bugs/fixed/clients/show-create-ansi-quotes.md)
- [The status variable Ssl_version was missing](bugs/fixed/clients/ssl-version-is-missing.md)
- [SET_VAR hints were ignored](bugs/fixed/clients/statement-variable-scope.md)
- [STOP REPLICA ignored the active roles](bugs/fixed/clients/stop-replica-ignores-active-role.md)
- [Accounts of one test module changed the results of another](bugs/fixed/clients/tests-share-accounts.md)
- [Input over TLS had no backpressure](bugs/fixed/clients/tls-input-has-no-backpressure.md)
- [A statement that ends with a zero byte was refused](bugs/fixed/clients/trailing-zero-byte-is-refused.md)
- [An unconfirmed session saw the names of tables and columns](bugs/fixed/clients/unconfirmed-session-sees-tables.md)
- [A view with an unknown definer ran as the account that loaded it](bugs/fixed/clients/unknown-definer-became-loader.md)
- [Any account could run `USE mysql`](bugs/fixed/clients/use-mysql-without-privilege.md)
- [A view kept reading after REVOKE](bugs/fixed/clients/view-after-revoke.md)
- [Some views had another definer, or needed none](bugs/fixed/clients/views-with-wrong-definers.md)
- [Overlapping read locks starved a write lock](bugs/fixed/clients/write-lock-starvation.md)
- [read_only admitted LOCK TABLES ... WRITE](bugs/fixed/clients/write-lock-under-read-only.md)
- [A write needed SELECT on a target of which it read no column](bugs/fixed/clients/write-needs-unread-select.md)

## Fixed bugs: control-plane

- [No master appeared once all aggregators had empty disks](bugs/fixed/control-plane/aggregators-with-empty-disks.md)
- [Nodes crashed under ThreadSanitizer when they freed a map](bugs/fixed/control-plane/cluster-map-arena.md)
- [CREATE TABLE IF NOT EXISTS ... SELECT trusted an outdated schema](bugs/fixed/control-plane/create-select-trusts-stale-schema.md)
- [A leaf that no aggregator reached was not replaced](bugs/fixed/control-plane/cut-leaf-idle-aggregators.md)
- [One cut link kept a healthy solo primary down](bugs/fixed/control-plane/cut-link-keeps-solo-primary-down.md)
- [A degraded leaf that a spare has replaced never takes over](bugs/fixed/control-plane/degraded-leaf-cannot-take-over.md)
- [RESTORE REDUNDANCY replaced a detached leaf](bugs/fixed/control-plane/detached-leaf-is-replaced.md)
- [A cluster whose nodes restarted at new addresses elected no master](bugs/fixed/control-plane/dial-to-former-address.md)
- [A dropped account logged in after a restart without a master](bugs/fixed/control-plane/dropped-account-after-power-loss.md)
- [A leaf failed and recovered once a second](bugs/fixed/control-plane/flapping-leaf.md)
- [A cut-off aggregator reported that it was ready](bugs/fixed/control-plane/isolated-aggregator-is-ready.md)
- [A leaf that lost only large packets kept its primaries](bugs/fixed/control-plane/large-packet-loss.md)
- [A lasting rise in latency demoted a leaf for ever](bugs/fixed/control-plane/lasting-link-delay.md)
- [Leaf voters lost a catalog change in a restart](bugs/fixed/control-plane/leaf-voters-save-map-late.md)
- [A new master confirmed the wall clock of its own machine](bugs/fixed/control-plane/new-master-confirms-own-clock.md)
- [A leaf that was being removed did not fail over](bugs/fixed/control-plane/no-failover-during-removal.md)
- [Only aggregators observed a leaf that was cut off from them](bugs/fixed/control-plane/observers-without-a-leaf.md)
- [A leaf that restarted during REMOVE LEAF lost its copies too early](bugs/fixed/control-plane/removal-discards-complete-copy.md)
- [A leaf under removal lost its copies while their targets were down](bugs/fixed/control-plane/removal-discards-copy-while-targets-are-down.md)
- [REMOVE AGGREGATOR removed a leaf](bugs/fixed/control-plane/remove-aggregator-removes-leaf.md)
- [A removed aggregator read from a demoted primary](bugs/fixed/control-plane/removed-aggregator-stale-read.md)
- [A removed leaf replaced a new machine with its name](bugs/fixed/control-plane/removed-leaf-replaces-successor.md)
- [Removed leaves joined again and took partitions](bugs/fixed/control-plane/removed-leaves-rejoin.md)
- [A replaced leaf formed an empty pair with the former spare](bugs/fixed/control-plane/replaced-leaf-forms-empty-pair.md)
- [A leaf with a slow link or slow disk reads was not demoted](bugs/fixed/control-plane/slow-links-and-reads.md)
- [A spare left both copies in one zone](bugs/fixed/control-plane/spare-keeps-pair-in-one-zone.md)
- [An aggregator applied a dropped check or a replaced view](bugs/fixed/control-plane/stale-aggregator-constraints.md)
- [A cut-off aggregator listed an old schema](bugs/fixed/control-plane/stale-schema-listing.md)
- [A witness-only leaf got partitions](bugs/fixed/control-plane/witness-only-leaf-gets-partitions.md)

## Fixed bugs: limits

- [The binary log loaded large documents and latin1 texts whole](bugs/fixed/limits/binary-log-converts-whole-values.md)
- [A reader of the binary log took an aggregator past its memory limit](bugs/fixed/limits/binary-log-copies-large-rows.md)
- [Abandoned readers of the binary log filled the memory of the leaves](bugs/fixed/limits/binary-log-cursors-fill-leaves.md)
- [One JSON document took each aggregator past its memory limit](bugs/fixed/limits/binary-log-parses-large-document.md)
- [The binary log stopped at a transaction that exceeded the aggregator's memory](bugs/fixed/limits/binary-log-stops-at-large-transaction.md)
- [A bulk update ended the young snapshots of all tables](bugs/fixed/limits/bulk-update-ends-snapshots.md)
- [The eviction of a large row cache blocked a leaf](bugs/fixed/limits/cache-eviction-stalls-leaf.md)
- [A large cascade had to fit in memory](bugs/fixed/limits/cascade-does-not-spill.md)
- [A catalog of many megabytes exceeded a small memory limit](bugs/fixed/limits/catalog-memory.md)
- [A burst of wide commits caused failovers](bugs/fixed/limits/commit-burst-causes-failover.md)
- [With the binary log on, a commit read old rows on a leaf's event loop](bugs/fixed/limits/commit-reads-disk-on-loop.md)
- [Commits were refused or stuck at the fiber limit](bugs/fixed/limits/commits-refused-at-fiber-limit.md)
- [Connections and their stacks exceeded the memory limit](bugs/fixed/limits/connection-memory.md)
- [A full epoll set aborted the node](bugs/fixed/limits/epoll-limit.md)
- [A failed large statement kept its memory](bugs/fixed/limits/failed-statement-keeps-memory.md)
- [Waiting transactions aborted both leaves](bugs/fixed/limits/fiber-limit.md)
- [A search for a frequent word got error 1041](bugs/fixed/limits/frequent-word-exceeds-memory.md)
- [Locking reads and schema jobs reported a full disk with undocumented errors](bugs/fixed/limits/full-disk-gives-other-errors.md)
- [Loads and restores of a full-text index exceeded the memory limit](bugs/fixed/limits/fulltext-runs-exceeded-memory.md)
- [One full-text search failed both leaves of a pair](bugs/fixed/limits/fulltext-search-blocked-the-event-loop.md)
- [Writing or indexing a long text caused failovers](bugs/fixed/limits/fulltext-write-blocked-the-event-loop.md)
- [One function call exhausted a node's memory](bugs/fixed/limits/function-memory.md)
- [The scenario `heavy-sorts` had become a test of speed](bugs/fixed/limits/heavy-sorts-measures-speed.md)
- [Readers of one undecided row crowded out other reads](bugs/fixed/limits/hot-row-readers.md)
- [One HTTP request exhausted a node](bugs/fixed/limits/http-request-memory.md)
- [Identifiers had no length limit](bugs/fixed/limits/identifier-memory.md)
- [Idle transactions got short ones refused, and their rollback stalled leaves](bugs/fixed/limits/idle-transactions-fill-reserve.md)
- [JSON_ARRAYAGG exceeded the memory limit](bugs/fixed/limits/json-aggregate-memory.md)
- [The columns of a JSON_TABLE row were not charged](bugs/fixed/limits/json-table-row-was-not-charged.md)
- [A scan hung at a row over 512 KiB](bugs/fixed/limits/large-row-scan-hangs.md)
- [Concurrent loads exceeded the memory limit](bugs/fixed/limits/load-memory.md)
- [Large writes made the leaves refuse small ones](bugs/fixed/limits/load-refuses-small-writes.md)
- [A lack of kernel memory at a log write ended the node](bugs/fixed/limits/log-write-without-kernel-memory.md)
- [A long full-text search exceeded the memory budget](bugs/fixed/limits/long-fulltext-search-memory.md)
- [Long texts stalled an aggregator before their statement ran](bugs/fixed/limits/long-text-stalls-loop.md)
- [A few thousand materialized views ended both leaves at every start](bugs/fixed/limits/many-views-exhausted-fiber-stacks.md)
- [The master's extra copy of a large catalog exceeded its memory limit](bugs/fixed/limits/master-copies-its-proposal.md)
- [Heavy functions and large rows took an aggregator to 105% of its memory limit](bugs/fixed/limits/memory-outside-the-budget.md)
- [A point read failed in a large REPEATABLE READ transaction](bugs/fixed/limits/own-write-read-exceeds-memory.md)
- [Ordinary queries filled the plan cache](bugs/fixed/limits/plan-cache-memory.md)
- [Ordinary queries filled the leaves' program caches](bugs/fixed/limits/program-cache-memory.md)
- [A program repeated an ENUM's members for each reference](bugs/fixed/limits/program-repeats-members.md)
- [A scan during DROP DATABASE blocked the event loop](bugs/fixed/limits/range-deletions-stall-leaf.md)
- [Overlapping range locks took uncounted memory](bugs/fixed/limits/range-lock-memory.md)
- [Many waiters for a range stalled their leaf](bugs/fixed/limits/range-waiters-stall-leaf.md)
- [A rebuild of large rows took the only copy to twice its memory limit](bugs/fixed/limits/rebuild-memory.md)
- [Readers that connected at a high rate took a leaf past its memory limit](bugs/fixed/limits/recent-cursors-exceed-memory.md)
- [Searches of long texts that worked in 0.4.0 got error 3699](bugs/fixed/limits/regex-lost-step-margin.md)
- [One REGEXP_REPLACE caused a failover](bugs/fixed/limits/regexp-replace-failover.md)
- [A leaf shed statements without overload](bugs/fixed/limits/request-limit-sustains-itself.md)
- [The state of idle connections was not counted](bugs/fixed/limits/session-state-memory.md)
- [Lookups in an old snapshot blocked the event loop](bugs/fixed/limits/snapshot-fills-stall-leaf.md)
- [The history for REPEATABLE READ snapshots had no limit in bytes](bugs/fixed/limits/snapshot-history-memory.md)
- [The batches of statements were limited by counts](bugs/fixed/limits/statement-batches-ignored-row-sizes.md)
- [An overloaded leaf never shed multi-row writes](bugs/fixed/limits/survivor-never-sheds-writes.md)
- [Table files took the descriptors that the log needs](bugs/fixed/limits/table-files-exhaust-descriptors.md)
- [The members and texts of temporary tables were not charged](bugs/fixed/limits/temporary-table-members-were-not-charged.md)
- [Wide commits, takeovers and paused scans took a leaf past its memory limit](bugs/fixed/limits/uncharged-leaf-memory.md)
- [Function calls ran for minutes and blocked other clients](bugs/fixed/limits/uninterruptible-function.md)
- [Unread results of many leaves exceeded the memory limit](bugs/fixed/limits/unread-fan-out-memory.md)
- [An update of 18 MB exceeded a budget of 32 MiB](bugs/fixed/limits/update-holds-rows-three-times.md)
- [The expressions of a materialized view ignored the memory limit and blocked the event loop](bugs/fixed/limits/view-expressions-ran-without-a-host.md)
- [A view with `MAX` of long texts kept them in the leaves' memory](bugs/fixed/limits/view-keys-stayed-in-memory.md)
- [Long keys of a materialized view took memory outside the budget](bugs/fixed/limits/view-keys-take-memory.md)
- [The merge of a materialized view needed more memory than the leaf had](bugs/fixed/limits/view-merge-exceeded-memory.md)
- [The merge of a large value took a leaf's whole budget](bugs/fixed/limits/view-merge-takes-whole-budget.md)
- [Thousands of waiting statements took an aggregator past its memory limit](bugs/fixed/limits/waiting-statements-leave-no-slack.md)
- [One SELECT overflowed the stack](bugs/fixed/limits/window-stack-overflow.md)
- [A write during `ALTER TABLE` evaluated the new columns on the event loop](bugs/fixed/limits/write-during-alter-blocked-the-event-loop.md)
- [Writes of several rows of 5 MB exceeded the memory of a small leaf](bugs/fixed/limits/writes-of-large-rows-exceed-memory.md)
- [A primary's writes overran a replica with slower flushes](bugs/fixed/limits/writes-overrun-slow-replica.md)

## Fixed bugs: operations

- [One retryable reply of S3 failed a backup](bugs/fixed/operations/backup-fails-at-retryable-reply.md)
- [Two clusters overwrote each other's backup](bugs/fixed/operations/backup-of-other-cluster.md)
- [Overlapping loads or schema changes starved a backup](bugs/fixed/operations/backup-starved-by-jobs.md)
- [Blocked log output stopped a node](bugs/fixed/operations/blocked-log-output.md)
- [A blocked cluster command never returned while any table changed](bugs/fixed/operations/blocked-move-never-warns.md)
- [The statement after a forced election got error 1213](bugs/fixed/operations/command-fails-after-forced-election.md)
- [twinleaf.toml was not read as TOML](bugs/fixed/operations/configuration-is-not-toml.md)
- [A pause ended the drain delay](bugs/fixed/operations/drain-delay-after-pause.md)
- [The drain timeout did not end some transactions](bugs/fixed/operations/drain-timeout-ignored.md)
- [A drain cut off results](bugs/fixed/operations/drain-truncates-results.md)
- [A dump changed or could not create some views](bugs/fixed/operations/dump-of-views.md)
- [After a dump, a view read another database's table](bugs/fixed/operations/dump-rebinds-view.md)
- [SIGHUP directly after the start ended a node](bugs/fixed/operations/early-reload-stops-node.md)
- [A backup that failed at its manifest kept its name](bugs/fixed/operations/failed-backup-keeps-name.md)
- [A failed large LOAD DATA REPLACE deleted rows of a child table](bugs/fixed/operations/failed-load-deletes-children.md)
- [An immutable backup could not be restored](bugs/fixed/operations/immutable-backup-cannot-be-restored.md)
- [KILL did not end a statement that waited for a stalled backup directory](bugs/fixed/operations/kill-with-stalled-backup-directory.md)
- [Replacing a view aborted a large load of its table](bugs/fixed/operations/load-aborted-by-view-change.md)
- [LOAD DATA got error 1792 after a read-only transaction](bugs/fixed/operations/load-after-read-only.md)
- [A large load that had waited for a schema change got error 1197](bugs/fixed/operations/load-after-schema-change.md)
- [LOAD DATA changed binary values and NULL markers](bugs/fixed/operations/load-changed-values.md)
- [A large load got error 1197 during an election](bugs/fixed/operations/load-during-election.md)
- [LOAD DATA missed documented format errors](bugs/fixed/operations/load-format-errors.md)
- [LOAD DATA misread binary variables, byte-order marks and line ends](bugs/fixed/operations/load-misreads-file.md)
- [A load that waits for an election could have started again in the middle of its file](bugs/fixed/operations/load-restarts-in-mid-file.md)
- [A schema change divided a small load, or swapped its columns](bugs/fixed/operations/load-split-by-schema-change.md)
- [NOW() changed within a load](bugs/fixed/operations/load-statement-time.md)
- [A subquery of LOAD DATA had another value in each batch](bugs/fixed/operations/load-subquery-changes.md)
- [A cluster with a lost pair was said to survive the loss of any zone](bugs/fixed/operations/lost-pair-survives-any-zone.md)
- [The statistics ignored new shapes, and the leaves' figures blamed the wrong leaf](bugs/fixed/operations/monitoring-hides-causes.md)
- [A table name forged a log line](bugs/fixed/operations/name-forged-log-line.md)
- [The package had the previous version and lacked the alert rules](bugs/fixed/operations/package-contents.md)
- [PROMOTE STANDBY dropped all writes since the source's FINALIZE UPGRADE](bugs/fixed/operations/promotion-drops-writes-of-later-version.md)
- [Readiness ignored a leaf that was declared down](bugs/fixed/operations/readiness-ignores-down-leaf.md)
- [A refused upgrade kept the former release from starting](bugs/fixed/operations/refused-catalog-marks-directory.md)
- [REMOVE AGGREGATOR failed directly after the exit of that aggregator](bugs/fixed/operations/remove-aggregator-after-stop.md)
- [The manual's repair of a row with a NULL key left its materialized views wrong](bugs/fixed/operations/repair-of-null-row-leaves-wrong-view.md)
- [RESTORE got error 1197 on an idle cluster](bugs/fixed/operations/restore-exceeds-budget.md)
- [RESTORE of many tables stopped both leaves](bugs/fixed/operations/restore-exhausts-descriptors.md)
- [RESTORE kept a foreign key whose parent had changed](bugs/fixed/operations/restore-mismatched-parent.md)
- [RESTORE hung with 6 MB of definitions](bugs/fixed/operations/restore-of-large-schema.md)
- [A backup with duplicates from an earlier release could not be restored](bugs/fixed/operations/restore-of-old-duplicates.md)
- [A restore gave the sessions of a dropped account their privileges back](bugs/fixed/operations/restored-account-revived-sessions.md)
- [A restored default named its former database](bugs/fixed/operations/restored-qualified-default.md)
- [--s3-ca-file still trusted the system's authorities](bugs/fixed/operations/s3-ca-file-kept-system-authorities.md)
- [A stalled backup directory prevented every failover](bugs/fixed/operations/stalled-backup-directory.md)
- [The status page showed wrong states, latencies and events](bugs/fixed/operations/status-page-misleads.md)
- [An aggregator that had not joined silenced three alerts](bugs/fixed/operations/unjoined-aggregator-masks-alerts.md)
- [The upgrade of collations filled the disk of a leaf whose partner had failed](bugs/fixed/operations/upgrade-continues-during-outage.md)
- [The upgrade of collations merged the children of distinct parents](bugs/fixed/operations/upgrade-merges-children.md)

## Fixed bugs: recovery

- [BACKUP counted a changed row twice](bugs/fixed/recovery/backup-counts-changed-rows-twice.md)
- [The binary log omitted changes after a forced recovery](bugs/fixed/recovery/binary-log-omits-changes-after-force.md)
- [FORCE did not report the reference table's part of a cut transaction](bugs/fixed/recovery/cut-reference-writes-unreported.md)
- [A deposed master's repair reverted later writes](bugs/fixed/recovery/deposed-master-repairs.md)
- [Ids that were inserted again after FORCE were also generated](bugs/fixed/recovery/explicit-ids-after-force.md)
- [The first aggregator's initial disk started a second history](bugs/fixed/recovery/first-aggregator-old-disk.md)
- [FORCE rolled back half of a transaction from before the failure](bugs/fixed/recovery/force-aborts-committed-transaction.md)
- [The fault checker took transactions in doubt for cut ones](bugs/fixed/recovery/force-check-rejects-valid-doubt.md)
- [ATTACH LEAF ... FORCE covered half of a pair](bugs/fixed/recovery/force-covers-half-a-pair.md)
- [The repair after FORCE deleted rows and left violations, silently](bugs/fixed/recovery/force-hides-violations.md)
- [An outage or FORCE left storage that nothing deleted](bugs/fixed/recovery/force-leaks-storage.md)
- [FORCE left indexes and reference tables inconsistent](bugs/fixed/recovery/force-leaves-inconsistent-tables.md)
- [FORCE left stale generated values](bugs/fixed/recovery/force-left-stale-generated-values.md)
- [`FORCE` listed rows twice if only one of its scans got fragments](bugs/fixed/recovery/force-lists-rows-twice-during-upgrade.md)
- [`FORCE` listed whole transactions as cut once the forced copy had lost its log](bugs/fixed/recovery/force-lists-whole-commits-after-log-loss.md)
- [FORCE listed a whole commit of over 64 partitions as cut](bugs/fixed/recovery/force-lists-whole-wide-commit-as-cut.md)
- [FORCE lost or doubled rows whose key was updated](bugs/fixed/recovery/force-loses-moved-rows.md)
- [FORCE destroyed rows from before an ALTER TABLE](bugs/fixed/recovery/force-loses-older-rows.md)
- [The report of `FORCE` omitted a large commit that the survivors were still applying](bugs/fixed/recovery/force-misses-commit-in-progress.md)
- [A second FORCE lost the rows that the first repair had restored](bugs/fixed/recovery/force-of-unrepaired-copy.md)
- [FORCE of an old disk rolls back part of an earlier commit](bugs/fixed/recovery/force-old-disk-splits-commit.md)
- [FORCE preferred an emptied copy to the stale partner](bugs/fixed/recovery/force-prefers-emptied-copy.md)
- [FORCE promoted an empty spare](bugs/fixed/recovery/force-promotes-empty-spare.md)
- [DETACH LEAF and ATTACH LEAF with FORCE failed once a spare had replaced the leaf](bugs/fixed/recovery/force-refuses-replaced-leaf.md)
- [FORCE with complete logs revived deleted rows, and stored rows twice](bugs/fixed/recovery/force-repeats-complete-key-change.md)
- [`FORCE` reported each large branch in one message](bugs/fixed/recovery/force-reports-large-branch-in-one-message.md)
- [FORCE restored a moved row with values that were never committed](bugs/fixed/recovery/force-restores-uncommitted-values.md)
- [FORCE silently committed a refused write from stale disk images](bugs/fixed/recovery/force-revives-refused-write-after-stale-images.md)
- [FORCE committed a write that had got error 1213](bugs/fixed/recovery/force-revives-refused-write.md)
- [FORCE revived rows that were deleted after a change of the primary key](bugs/fixed/recovery/force-revives-rows-deleted-after-key-change.md)
- [FORCE commits a transaction that got error 1213](bugs/fixed/recovery/force-revives-withdrawn-commit.md)
- [`FORCE` rolled back a large branch that had applied some of its rows](bugs/fixed/recovery/force-rolls-back-half-applied-branch.md)
- [FORCE skipped a leaf that was down during its removal](bugs/fixed/recovery/force-skips-leaf-under-removal.md)
- [FORCE took a partly rebuilt leaf for the lost disk that it had replaced](bugs/fixed/recovery/force-skips-partly-rebuilt-leaf.md)
- [FORCE did not report the rows that a disk image from the middle of a key change lacked](bugs/fixed/recovery/force-trusts-image-from-index-build.md)
- [A forced election made leaves delete the only copies of partitions](bugs/fixed/recovery/forced-master-deletes-moved-copies.md)
- [A forced master reused table ids](bugs/fixed/recovery/forced-master-reuses-ids.md)
- [The scenario `leaf-old-disk-forced` failed by chance on a documented exception](bugs/fixed/recovery/forced-scenario-meets-locked-rows.md)
- [A load, restore or backup reported success after a FORCE](bugs/fixed/recovery/job-across-force.md)
- [A leaf without its identity file deleted the last copies](bugs/fixed/recovery/lost-identity.md)
- [A master of release 0.4.0 listed fewer rows in doubt once its leaves were upgraded](bugs/fixed/recovery/old-master-gets-one-small-fragment.md)
- [Two records had the same log position](bugs/fixed/recovery/position-reuse.md)
- [Three kinds of read could be rolled back by an old disk](bugs/fixed/recovery/reads-without-positions.md)
- [The repair of a reference table waited for the pair of partition 0](bugs/fixed/recovery/reference-repair-needs-first-partition.md)
- [A leaf that failed during its removal left the map too early](bugs/fixed/recovery/removed-partner-as-evidence.md)
- [The repair after FORCE numbered rows again](bugs/fixed/recovery/repair-repeats-numbering.md)
- [The events of a forced recovery showed table names to everybody](bugs/fixed/recovery/repair-warning-showed-names.md)
- [The master dropped the only current copy for a leaf with an old disk](bugs/fixed/recovery/replica-dropped-for-old-disk.md)
- [A restored pair lost older rows after a change of the keys](bugs/fixed/recovery/restored-pair-loses-rows-of-key-change.md)
- [The repair after FORCE took 11 s for 20 tiny tables](bugs/fixed/recovery/slow-repair-of-many-partitions.md)
- [After a crash of both leaves, the witness log was unusable](bugs/fixed/recovery/tail-prevents-takeover.md)
- [Some log tails prevented a takeover after a crash of both leaves](bugs/fixed/recovery/tail-with-possible-effect-prevents-takeover.md)
- [FORCE changed temporary tables without a report](bugs/fixed/recovery/temporary-tables-after-force.md)
- [A test ran `FORCE` before the master knew of the partner](bugs/fixed/recovery/test-forces-before-partner-is-online.md)
- [An acknowledged tail was cut off unsaved](bugs/fixed/recovery/two-old-disks.md)
- [An undo statement deleted the children of a parent whose key had changed](bugs/fixed/recovery/undo-cascades-to-children.md)
- [An undo statement changed the decimal numbers of a JSON column](bugs/fixed/recovery/undo-changes-json-numbers.md)
- [An undo statement changed the type of a JSON `TIMESTAMP` outside the range in UTC](bugs/fixed/recovery/undo-changes-type-of-json-timestamp.md)
- [An undo statement changed the types of binary, `TIMESTAMP` and integer scalars in JSON](bugs/fixed/recovery/undo-changes-types-of-json-scalars.md)
- [The undo statements of FORCE deleted rows that a job or the repair had moved](bugs/fixed/recovery/undo-deletes-moved-rows.md)
- [The undo statements of FORCE erased columns that were converted later](bugs/fixed/recovery/undo-erases-converted-column.md)

## Fixed bugs: replication

- [An added default that reads a column gave a replica other values](bugs/fixed/replication/added-default-differs-on-replica.md)
- [An added TIMESTAMP column had another instant of the repeated hour in MySQL](bugs/fixed/replication/added-default-in-repeated-hour.md)
- [REMOVE LEAF or a recent upgrade made the binary log unreadable](bugs/fixed/replication/binary-log-gap-ends-later-positions.md)
- [The binary log omitted the values that a schema change computes](bugs/fixed/replication/binary-log-omits-computed-values.md)
- [The binary log omitted the rows of RESTORE TABLE](bugs/fixed/replication/binary-log-omits-restored-table.md)
- [The binary log omitted the settings of a schema change](bugs/fixed/replication/binary-log-omits-session-settings.md)
- [The binary log omitted a dump whose GTIDs are a comment](bugs/fixed/replication/binary-log-omits-some-dumps.md)
- [Logged schema changes and restores stopped a MySQL replica](bugs/fixed/replication/binary-log-schema-statements.md)
- [A burst of writes ended the binary log](bugs/fixed/replication/burst-ends-binary-log.md)
- [A cancelled takeover makes a solo leaf commit without its witnesses](bugs/fixed/replication/cancelled-takeover-leaves-gap.md)
- [Large writes kept a returned leaf from catching up](bugs/fixed/replication/catch-up-outrun-by-large-writes.md)
- [A channel changed some logged values](bugs/fixed/replication/channel-changes-logged-values.md)
- [A channel converted a BIT column to other text than its source](bugs/fixed/replication/channel-converts-bits-to-digits.md)
- [A channel stopped at a note beside an invalid ENUM value](bugs/fixed/replication/channel-counts-notes-as-errors.md)
- [A channel deleted the row with the other sign of zero](bugs/fixed/replication/channel-deletes-zero-of-other-sign.md)
- [A channel from MySQL diverged without an error](bugs/fixed/replication/channel-diverges-from-mysql.md)
- [A channel dropped another foreign key than its source](bugs/fixed/replication/channel-drops-key-of-other-name.md)
- [A channel dropped settings of the source's session](bugs/fixed/replication/channel-drops-session-settings.md)
- [A channel dropped the rows of an XA transaction](bugs/fixed/replication/channel-drops-xa-transaction.md)
- [A channel stopped at a row about which an expression warns](bugs/fixed/replication/channel-evaluates-expressions-strictly.md)
- [A channel's transaction of millions of rows exceeded the memory limit](bugs/fixed/replication/channel-exceeds-memory-limit.md)
- [A channel stored other values if a column's type differed](bugs/fixed/replication/channel-ignores-column-types.md)
- [A channel missed another order of columns, and a MyISAM child](bugs/fixed/replication/channel-ignores-source-definitions.md)
- [A lagging channel reported no lag](bugs/fixed/replication/channel-lag-stays-zero.md)
- [A running channel lost its password in a rotation of the cluster's secret](bugs/fixed/replication/channel-loses-password-after-rotation.md)
- [A channel misjudged which schema changes depend on the time zone](bugs/fixed/replication/channel-misjudges-time-zone-dependence.md)
- [A channel stalled without the account that started it](bugs/fixed/replication/channel-of-dropped-account.md)
- [A channel stored other values after it had omitted a change of an order](bugs/fixed/replication/channel-omits-change-of-order.md)
- [A channel computed other values for STORED columns](bugs/fixed/replication/channel-recomputes-stored-columns.md)
- [A channel stopped at a conversion from BIT to BLOB](bugs/fixed/replication/channel-refuses-conversion-of-bits.md)
- [A channel stopped at text that the source converted without loss](bugs/fixed/replication/channel-refuses-lossless-text.md)
- [A channel applied the cluster's own transactions again](bugs/fixed/replication/channel-repeats-own-transactions.md)
- [After FORCE, a channel applied transactions a second time](bugs/fixed/replication/channel-repeats-rows-after-force.md)
- [A channel rounded numbers and dropped trailing spaces](bugs/fixed/replication/channel-rounds-values.md)
- [A channel ran cascades that its source did not](bugs/fixed/replication/channel-runs-cascades-that-source-lacks.md)
- [A channel with the privilege did not compare definitions](bugs/fixed/replication/channel-skips-comparison-of-definitions.md)
- [A channel stopped at harmless types and statements](bugs/fixed/replication/channel-stopped-at-harmless-differences.md)
- [A channel stopped at two harmless schema changes](bugs/fixed/replication/channel-stops-at-current-time-default.md)
- [A channel stopped at values of FLOAT(M,D) that its source had stored](bugs/fixed/replication/channel-stops-at-float-with-scale.md)
- [A channel stopped at the views of Twinleaf's own binary log](bugs/fixed/replication/channel-stops-at-invoker-view.md)
- [A large or deep JSON document stopped a channel](bugs/fixed/replication/channel-stops-at-json-document.md)
- [A schema change in the database mysql stopped a channel](bugs/fixed/replication/channel-stops-at-mysql-database.md)
- [CHECK REPLICAS waited ten minutes for a lost request](bugs/fixed/replication/check-replicas-lost-request.md)
- [CHECK REPLICAS said equal over a damaged block](bugs/fixed/replication/check-replicas-reads-caches.md)
- [CHECKSUM TABLE differed from MySQL's for equal rows](bugs/fixed/replication/checksum-differs-from-mysql.md)
- [CHECKSUM TABLE differed for an index on IS_IPV4()](bugs/fixed/replication/checksum-of-functions-without-null.md)
- [CHECKSUM TABLE differed from MySQL's for indexes on some integer functions](bugs/fixed/replication/checksum-of-integer-functions.md)
- [STORED columns differed after combined changes for which MySQL copies a table](bugs/fixed/replication/combined-changes-copy-table.md)
- [The source's generated ids were generated again after a cutover](bugs/fixed/replication/cutover-reuses-generated-ids.md)
- [One damaged block ended the binary log](bugs/fixed/replication/damaged-block-ends-binary-log.md)
- [A solo leaf with a damaged block is never replaced](bugs/fixed/replication/damaged-solo-leaf-blocks-takeover.md)
- [A replica stopped at the deletion of a row of two time zones](bugs/fixed/replication/deletion-of-mixed-row-stops-replica.md)
- [The check of a dump's position missed two kinds of newer dump](bugs/fixed/replication/dump-check-missed-newer-dumps.md)
- [The check of a dump's position refused safe dumps](bugs/fixed/replication/dump-check-refused-safe-dumps.md)
- [A leaf took its primaries back before it could serve them](bugs/fixed/replication/failback-before-ingestion.md)
- [A cancelled takeover stopped a partition whose copies had not diverged](bugs/fixed/replication/false-divergence-after-cancelled-takeover.md)
- [A table with many CHAR or BINARY columns stopped a replica](bugs/fixed/replication/fixed-columns-exceed-innodb-record.md)
- [CHECK REPLICAS did not report equal copies, and a full disk caused an outage of 14.7 s](bugs/fixed/replication/full-disks-check-not-equal.md)
- [A read of gtid_executed ignored KILL](bugs/fixed/replication/gtid-executed-ignores-kill.md)
- [gtid_purged refused tagged GTIDs and long sets](bugs/fixed/replication/gtid-purged-refuses-sets.md)
- [STORED columns differed after some changes of indexes](bugs/fixed/replication/index-changes-copy-table.md)
- [The commits of job threads left no evidence](bugs/fixed/replication/job-commits-leave-no-evidence.md)
- [A restart after a large commit started a loop of failovers](bugs/fixed/replication/large-commit-failover-loop.md)
- [The binary log dropped an index that a replica did not have](bugs/fixed/replication/log-drops-index-that-replica-lacks.md)
- [The binary log had an arbitrary time zone for some rows](bugs/fixed/replication/log-lacks-time-zone-of-row.md)
- [A large or slow load ended the binary log](bugs/fixed/replication/long-load-ends-binary-log.md)
- [The output of mysqlbinlog failed at CREATE DATABASE](bugs/fixed/replication/mysqlbinlog-replay-fails.md)
- [A newer dump made a channel skip the rows of tables that were empty](bugs/fixed/replication/newer-dump-skips-rows-of-empty-tables.md)
- [NOT NULL changed the STORED columns of a MySQL replica](bugs/fixed/replication/not-null-recomputes-stored-columns.md)
- [A paused aggregator stopped a channel](bugs/fixed/replication/paused-aggregator-stops-channel.md)
- [A long rebalance stalled every read of all partitions](bugs/fixed/replication/rebalance-starves-reads.md)
- [STORED columns differed after MySQL had copied a table](bugs/fixed/replication/rebuild-recomputes-stored-columns.md)
- [The only copy aborted if a refill began during commits of large rows](bugs/fixed/replication/refill-during-large-rows.md)
- [A refill erased the older copy before it had a new one](bugs/fixed/replication/refill-erases-copy.md)
- [A renamed column of a unique key crashed a MySQL replica](bugs/fixed/replication/renamed-column-crashes-replica.md)
- [A MySQL replica computed generated columns in UTC](bugs/fixed/replication/replica-computes-generated-values-in-utc.md)
- [A MySQL replica evaluated checks in UTC](bugs/fixed/replication/replica-evaluates-checks-in-utc.md)
- [A replica ignored the visibility of an index, or stopped at a full-text index](bugs/fixed/replication/replica-misses-index-changes.md)
- [A replica resumed in a new binary log](bugs/fixed/replication/replica-resumes-in-new-log.md)
- [CHECK REPLICAS reported equal copies as different during an index build](bugs/fixed/replication/replicas-differ-during-index-build.md)
- [A MySQL replica computed other values for a row with two UTC offsets](bugs/fixed/replication/row-with-two-utc-offsets.md)
- [A leaf filled its disk with a saved copy, and never started again](bugs/fixed/replication/saved-copy-fills-disk.md)
- [A diverged copy was never rebuilt although its saved file fitted](bugs/fixed/replication/saved-copy-needs-double-space.md)
- [A lagging channel searched its backlog again and again](bugs/fixed/replication/search-of-backlog-repeats.md)
- [After a second dump, a channel skipped transactions](bugs/fixed/replication/second-dump-skips-transactions.md)
- [Debezium's snapshot was later than its position](bugs/fixed/replication/snapshot-follows-binary-log-position.md)
- [A leaf that was alone during an upgrade has no witness log](bugs/fixed/replication/solo-leaf-of-upgrade-has-no-witness-log.md)
- [The process list showed SOURCE_PASSWORD](bugs/fixed/replication/source-password-in-process-list.md)
- [A channel sent its password in clear text despite SOURCE_SSL = 1](bugs/fixed/replication/source-password-without-tls.md)
- [The binary log ignored sql_log_bin](bugs/fixed/replication/sql-log-bin-has-no-effect.md)
- [A global sql_log_bin of release 0.4.0 took writes out of the binary log](bugs/fixed/replication/stored-global-sql-log-bin.md)
- [A table copy in MySQL moved a TIMESTAMP of the repeated hour](bugs/fixed/replication/table-copy-moves-repeated-time.md)
- [Texts with a UTC offset, and constraints, were evaluated in another time zone](bugs/fixed/replication/texts-and-constraints-lack-time-zone.md)
- [A stale disk image served with a part of a job's batch](bugs/fixed/replication/unreported-job-batch-is-cut.md)
- [An UPDATE left generated values of two time zones in a row](bugs/fixed/replication/update-mixes-time-zones.md)
- [An added AUTO_INCREMENT column still ended the binary log](bugs/fixed/replication/waiting-numbering-ends-binary-log.md)
- [A solo leaf chose a witness in its own failure domain](bugs/fixed/replication/witness-in-own-domain.md)
- [Witnesses filled up with the records of pairs that were in sync again](bugs/fixed/replication/witness-keeps-obsolete-records.md)
- [A witness reported damage when a read raced with the rewrite of its file](bugs/fixed/replication/witness-read-races-with-compaction.md)

## Fixed bugs: schema

- [ALTER TABLE could break a foreign key, a CHECK or a default](bugs/fixed/schema/alter-breaks-constraints.md)
- [ALTER TABLE converted BIT to other text than MySQL](bugs/fixed/schema/alter-converts-bits-to-digits.md)
- [ALTER TABLE ignored ALGORITHM = INSTANT](bugs/fixed/schema/alter-ignores-instant-algorithm.md)
- [ALTER TABLE rounded values that MySQL keeps](bugs/fixed/schema/alter-rounds-doubles.md)
- [ALTER TABLE accepted the lock of an alias](bugs/fixed/schema/alter-uses-lock-of-alias.md)
- [ALTER TABLE with RENAME TO could fail after its other clauses took effect](bugs/fixed/schema/alter-with-rename-is-not-atomic.md)
- [ALTER TABLE stored other values than MySQL](bugs/fixed/schema/altered-values.md)
- [Adding AUTO_INCREMENT to a column that contains 0 was refused](bugs/fixed/schema/auto-increment-over-zero.md)
- [Lowering AUTO_INCREMENT blocked all writes to the table](bugs/fixed/schema/auto-increment-reset-blocks-writes.md)
- [VARCHAR(n) BINARY ignored the character set of its table](bugs/fixed/schema/binary-attribute.md)
- [Binary and expression defaults were described wrongly](bugs/fixed/schema/binary-default-text.md)
- [A cancelled TRUNCATE kept its writers waiting](bugs/fixed/schema/cancelled-job-delays-writers.md)
- [A cancelled load left an aggregator with a stale materialized view](bugs/fixed/schema/cancelled-load-stale-view.md)
- [A cascade skipped the hidden columns of a schema change](bugs/fixed/schema/cascade-during-conversion.md)
- [Schema changes ignored LOCK TABLES on the tables that they do not name](bugs/fixed/schema/change-ignores-table-lock.md)
- [Deleting a child row needed its parent's partition](bugs/fixed/schema/child-delete-needs-parent-partition.md)
- [A transaction waited for itself at a cutover](bugs/fixed/schema/cutover-waits-for-own-transaction.md)
- [A transaction stored two defaults of one column](bugs/fixed/schema/default-changes-in-transaction.md)
- [A dump included the table that CREATE TABLE ... SELECT fills](bugs/fixed/schema/dump-includes-unfinished-table.md)
- [Row expiration resumed before a dump was loaded](bugs/fixed/schema/expiration-after-paused-load.md)
- [Rows expired while a dump was loaded](bugs/fixed/schema/expiration-during-dump-load.md)
- [Row expiration resumed before an interrupted load was complete](bugs/fixed/schema/expiration-during-interrupted-load.md)
- [Inserts without foreign key checks stopped row expiration for hours, or for good](bugs/fixed/schema/expiration-hold-stops-live-table.md)
- [Row expiration took local times as UTC](bugs/fixed/schema/expiration-ignores-local-time.md)
- [Row expiration ignored `read_only`](bugs/fixed/schema/expiration-ignores-read-only.md)
- [Rows expired during a load that copied or renamed its table](bugs/fixed/schema/expiration-misses-copied-and-renamed-tables.md)
- [One row stopped the expiration of its partition](bugs/fixed/schema/expiration-stops-at-failing-row.md)
- [A cascade that always timed out stopped the expiration of its partition](bugs/fixed/schema/expiration-stops-at-slow-cascade.md)
- [Row expiration trusted the wall clock of one leaf](bugs/fixed/schema/expiration-trusts-one-clock.md)
- [Row expiration stopped for seven days although no load was unfinished](bugs/fixed/schema/finished-load-stops-expiration.md)
- [ADD FULLTEXT delayed the writers of its table](bugs/fixed/schema/fulltext-build-blocks-writers.md)
- [A GLOBAL index prevented a foreign key to a reference or unsharded table](bugs/fixed/schema/global-index-refuses-foreign-key.md)
- [IGNORE skipped rows for a schema job's temporary constraints](bugs/fixed/schema/ignore-temporary-checks.md)
- [ALGORITHM = INSTANT refused changes that MySQL accepts](bugs/fixed/schema/instant-algorithm-refuses-accepted-changes.md)
- [A busy or very large row kept a schema job from ending](bugs/fixed/schema/job-batch-timeouts.md)
- [A schema job filled the disks of a pair](bugs/fixed/schema/job-fills-disk.md)
- [A job never ended while two leaves could not reach each other](bugs/fixed/schema/job-hangs-on-leaf-link.md)
- [No job ended while the master could not reach one leaf](bugs/fixed/schema/job-hangs-on-master-link.md)
- [Schema jobs hung while the master ran release 0.4.0](bugs/fixed/schema/job-hangs-with-old-master.md)
- [Some retry loops of jobs had no end, and one ended too early](bugs/fixed/schema/job-retry-loops.md)
- [A schema job could stop one master after another](bugs/fixed/schema/job-stops-each-master.md)
- [A transaction got error 1235 while the columns of its table were reordered](bugs/fixed/schema/kept-default-after-reorder.md)
- [Two transactions locked one row if the master died in a key change](bugs/fixed/schema/key-change-double-lock.md)
- [A key change gave a false error 1062 while a leaf was down](bugs/fixed/schema/key-change-false-duplicate.md)
- [A key change lost the index entries of a row whose old key was updated](bugs/fixed/schema/key-change-misses-moved-row.md)
- [A lost pair's job locked rows on healthy pairs](bugs/fixed/schema/lost-pair-locks-rows-through-job.md)
- [A failover during TRUNCATE stalled the whole table](bugs/fixed/schema/lost-share-stalls-cutover.md)
- [A table refused all statements if the master died in its schema change](bugs/fixed/schema/master-dies-in-schema-change.md)
- [A restored view outlived a REVOKE in another database](bugs/fixed/schema/moved-restored-view-outlived-revoke.md)
- [A new child table got orphans](bugs/fixed/schema/new-child-gets-orphans.md)
- [A new cascading foreign key refused valid deletes](bugs/fixed/schema/new-foreign-key-refuses-deletes.md)
- [A new `AUTO_INCREMENT` sequence started below the largest value](bugs/fixed/schema/new-sequence-misses-moved-row.md)
- [A new sequence repeated ids that were inserted during its job](bugs/fixed/schema/new-sequence-repeats-explicit-ids.md)
- [Adding an AUTO_INCREMENT column never ended after a key update](bugs/fixed/schema/numbering-never-ends.md)
- [The numbering of a column repeated ids that clients wrote meanwhile](bugs/fixed/schema/numbering-repeats-written-ids.md)
- [An INSERT was refused while its omitted column got NOT NULL and a default](bugs/fixed/schema/old-default-meets-new-condition.md)
- [Release 0.4.0 could not alter a table with an index that only 0.4.1 accepts](bugs/fixed/schema/old-release-cannot-alter-table-with-new-index.md)
- [DROP, TRUNCATE and RENAME waited for as long as long transactions overlapped](bugs/fixed/schema/overlapping-writers-starve-drop.md)
- [A default with a table qualifier failed after a rename](bugs/fixed/schema/qualified-default.md)
- [Any schema change aborted queries that were sending rows](bugs/fixed/schema/query-aborted-by-schema-change.md)
- [RENAME TABLE created materialized views without a privilege](bugs/fixed/schema/rename-created-view-without-privilege.md)
- [A column could not be renamed and numbered at once](bugs/fixed/schema/renamed-column-not-numbered.md)
- [TRUNCATE, DROP and RENAME overtook older writers](bugs/fixed/schema/replacement-overtakes-writers.md)
- [A replanned statement deadlocked with a cutover](bugs/fixed/schema/replanned-statement-deadlocks-cutover.md)
- [A restored parent expired before its children were restored](bugs/fixed/schema/restored-parent-expires.md)
- [The table that a restore filled was listed and writable](bugs/fixed/schema/restored-table-is-listed-and-writable.md)
- [TRUNCATE and RENAME committed half of a transaction](bugs/fixed/schema/transaction-split-by-truncate.md)
- [RENAME during RESTORE TABLE gave two tables one name](bugs/fixed/schema/two-tables-with-one-name.md)
- [A full-text index slowed jobs that did not change it](bugs/fixed/schema/unchanged-fulltext-index-slows-jobs.md)
- [Before FINALIZE UPGRADE, TRUNCATE spread the loss of a pair to a whole table](bugs/fixed/schema/unfinalized-cutover-awaits-lost-pair.md)
- [The table of an unfinished CREATE TABLE ... SELECT stayed](bugs/fixed/schema/unfinished-table.md)
- [REPLACE deleted rows through an index that was never published](bugs/fixed/schema/unpublished-unique-index.md)
- [The upgrade gave a child another parent, whose deletion then deleted the child](bugs/fixed/schema/upgrade-gives-child-another-parent.md)
- [The job that computes generated values again refused valid rows](bugs/fixed/schema/upgrade-job-refuses-adjusted-values.md)
- [The upgrade of generated values failed on a negative difference of unsigned columns](bugs/fixed/schema/upgrade-job-refuses-negative-difference.md)
- [Wrong generated values of release 0.4.0 stayed in the referencing columns of foreign keys](bugs/fixed/schema/upgrade-keeps-wrong-foreign-keys.md)
- [Wrong generated values of release 0.4.0 stayed in primary and shard keys](bugs/fixed/schema/upgrade-keeps-wrong-generated-keys.md)
- [Wrong generated values of release 0.4.0 survived the upgrade](bugs/fixed/schema/upgrade-keeps-wrong-generated-values.md)
- [The upgrade replaced generated values that have the date of their write](bugs/fixed/schema/upgrade-replaces-date-of-writer.md)
- [Writes got a false error 1062 at the end of `UPGRADE GENERATED VALUES`](bugs/fixed/schema/upgrade-reports-false-duplicate.md)
- [A filter on a literal of an upgraded view got error 1267](bugs/fixed/schema/upgraded-view-collation.md)
- [Definitions refused some expressions that MySQL accepts](bugs/fixed/schema/valid-expressions-refused-in-definitions.md)
- [ADD COLUMN changed the rows of existing views](bugs/fixed/schema/view-rebinding.md)
- [One violated constraint kept all wrong generated values of its table](bugs/fixed/schema/violated-constraint-keeps-other-generated-values.md)

## Fixed bugs: sql

- [An added default was converted through a merged type](bugs/fixed/sql/added-default-merged-type.md)
- [IP address functions followed the C library](bugs/fixed/sql/address-functions.md)
- [An aggregate in a subquery was computed in the wrong query](bugs/fixed/sql/aggregate-owner.md)
- [A shard key refused values that other columns answer](bugs/fixed/sql/ambiguous-shard-key.md)
- [A condition captured the id of a row that was not changed](bugs/fixed/sql/assigning-conditions.md)
- [ORDER BY ran an assignment before the sort](bugs/fixed/sql/assignment-alias-in-order.md)
- [An inserted value read NULL from an AUTO_INCREMENT column](bugs/fixed/sql/assignment-reads-other-value.md)
- [A comparison of two binary collations depended on its order](bugs/fixed/sql/binary-collation-join.md)
- [A BIT that was copied to a string column gave bytes instead of digits](bugs/fixed/sql/bit-copied-as-bytes.md)
- [The errors of foreign keys showed a hidden child table](bugs/fixed/sql/cascade-error-showed-hidden-row.md)
- [A multi-row `DELETE` left orphans in a table without a primary key](bugs/fixed/sql/cascade-of-moved-row.md)
- [A cascade of a shard key gave error 1452](bugs/fixed/sql/cascade-of-shard-key.md)
- [Column names ignored case only for ASCII letters](bugs/fixed/sql/column-name-case.md)
- [References to a common table chose different texts or tied rows](bugs/fixed/sql/common-table-equal-texts.md)
- [A common table with two references sorted the rows of JSON_TABLE](bugs/fixed/sql/common-table-sorts-json-table-rows.md)
- [Two references to a common table had different sums](bugs/fixed/sql/common-table-sums.md)
- [Two references to a common table numbered its ties differently](bugs/fixed/sql/common-table-ties.md)
- [Two DOUBLE(M,D) columns with equal texts compared as different](bugs/fixed/sql/comparison-sees-kept-digits.md)
- [JDBC read a computed TINYINT as a Boolean](bugs/fixed/sql/computed-boolean-length.md)
- [A CHECK did not see the generated id](bugs/fixed/sql/constraint-on-generated-id.md)
- [The copy of a FLOAT or DOUBLE column was rounded or refused](bugs/fixed/sql/copy-of-double-is-rounded.md)
- [A DATE does not equal a text column that has a time of day](bugs/fixed/sql/date-compared-with-text-column.md)
- [Some text results ignored the connection's collation](bugs/fixed/sql/default-collation-of-some-results.md)
- [A default read a cast of the input instead of the stored value](bugs/fixed/sql/default-reads-cast-value.md)
- [A default evaluated the inserted expression again](bugs/fixed/sql/default-repeated-inserted-expression.md)
- [A definition compared created texts in the wrong collation](bugs/fixed/sql/definition-takes-emojis-as-equal.md)
- [Table definitions and the variables of loads used the default collation](bugs/fixed/sql/definitions-and-loads-use-default-collation.md)
- [A DELETE of a parent and its children gave error 1451](bugs/fixed/sql/delete-children-with-parent.md)
- [DELETE IGNORE counted the rows that a foreign key had kept](bugs/fixed/sql/delete-ignore-counts-kept-rows.md)
- [A DOUBLE parameter matched several BIGINT values](bugs/fixed/sql/double-parameter-id.md)
- [UUID() and RAND() repeated within a statement](bugs/fixed/sql/duplicate-uuids.md)
- [An ENUM was text after ROLLUP or MAX](bugs/fixed/sql/enum-after-grouping.md)
- [The invalid value of an ENUM became its empty member](bugs/fixed/sql/enum-error-value.md)
- [Binary ENUM and SET columns lost spaces and their character set](bugs/fixed/sql/enum-expressions.md)
- [EXPLAIN and errors showed the definition of a hidden inner view](bugs/fixed/sql/explain-showed-hidden-view.md)
- [Storing an extreme DOUBLE as text aborted the node](bugs/fixed/sql/extreme-double-to-text.md)
- [The maximum of FLOAT(M,D) could not be copied](bugs/fixed/sql/float-maximum-cannot-be-copied.md)
- [A FLOAT lost digits in a VARCHAR column](bugs/fixed/sql/float-to-varchar-digits.md)
- [FOR UPDATE needed only SELECT in DO, SET and views](bugs/fixed/sql/for-update-needed-only-select.md)
- [The foreign keys of a parent applied in another order than in MySQL](bugs/fixed/sql/foreign-key-action-order.md)
- [A SET column found no parent, and a cascade changed unrelated columns](bugs/fixed/sql/foreign-key-values.md)
- [SQL_CALC_FOUND_ROWS counted the rows that SKIP LOCKED skips](bugs/fixed/sql/found-rows-counted-skipped-rows.md)
- [SQL_CALC_FOUND_ROWS was refused with user-level locks](bugs/fixed/sql/found-rows-side-effects.md)
- [A RANGE frame beyond the last date had only its peers](bugs/fixed/sql/frame-beyond-last-date.md)
- [A parameter as the INTERVAL of a window frame was refused](bugs/fixed/sql/frame-interval-parameter.md)
- [A boolean search found rows with the relevance 0](bugs/fixed/sql/fulltext-finds-zero-relevance.md)
- [Boolean searches with groups differed from MySQL's](bugs/fixed/sql/fulltext-group-order.md)
- [A full-text prefix ignored accents in accent-sensitive collations](bugs/fixed/sql/fulltext-prefix-ignores-accents.md)
- [A full-text prefix missed words with a dotted capital I](bugs/fixed/sql/fulltext-prefix-with-dotted-i.md)
- [A full-text search took a dotted capital I as an accented letter](bugs/fixed/sql/fulltext-word-with-dotted-i.md)
- [Text that a function creates ignored `collation_connection`](bugs/fixed/sql/function-result-collation.md)
- [A column that became generated kept its values](bugs/fixed/sql/generated-column-kept-old-values.md)
- [No search used a global key with a prefix](bugs/fixed/sql/global-prefix-key-unused.md)
- [Two names of one expression were one group key](bugs/fixed/sql/grouping-name-identity.md)
- [HAVING took a column for a group key with an equal expression](bugs/fixed/sql/having-equal-column.md)
- [A hexadecimal bound was compared with a clamped indexed column](bugs/fixed/sql/hexadecimal-bound-of-narrow-index.md)
- [INSERT IGNORE dropped a row that references itself](bugs/fixed/sql/ignore-drops-self-reference.md)
- [IGNORE dropped all text after a character that the column lacks](bugs/fixed/sql/ignore-truncates-text.md)
- [An upsert whose update was ignored reported no found row](bugs/fixed/sql/ignored-upsert-finds-no-row.md)
- [An index on an expression changed a comparison](bugs/fixed/sql/indexed-expression-comparison.md)
- [An index on an expression disabled a materialized view](bugs/fixed/sql/indexed-expression-disables-view.md)
- [An index on an expression changed answers in other time zones](bugs/fixed/sql/indexed-expression-time-zone.md)
- [A filter of information_schema by a variable got error 1267](bugs/fixed/sql/information-schema-filtered-by-variable.md)
- [A subquery or window lost an implied order](bugs/fixed/sql/inherited-order.md)
- [INSERT IGNORE into a self-referencing table kept the later duplicate](bugs/fixed/sql/insert-ignore-parent-order.md)
- [INSERT ... SELECT resolved duplicates in the order of the partitions](bugs/fixed/sql/insert-select-order.md)
- [An invalid date literal found no rows instead of an error](bugs/fixed/sql/invalid-date-literal.md)
- [The invalid value of an ENUM could not be copied](bugs/fixed/sql/invalid-enum-copy.md)
- [A joined UPDATE skipped a row that its own cascade had moved](bugs/fixed/sql/joined-update-after-cascade.md)
- [A joined UPDATE read other versions of its rows than MySQL](bugs/fixed/sql/joined-update-new-values.md)
- [JSON_LENGTH refused a wildcard](bugs/fixed/sql/json-length-wildcard.md)
- [JSON functions gave other scalars than MySQL](bugs/fixed/sql/json-scalar-types.md)
- [JSON_SEARCH ignored the collation of its pattern](bugs/fixed/sql/json-search-collation.md)
- [`JSON_TABLE` turned ISO 8601 times into `NULL`](bugs/fixed/sql/json-table-trailing-text.md)
- [Writing back an unchanged JSON document counted as a change](bugs/fixed/sql/json-unchanged-update.md)
- [UPPER and LOWER of latin1 text used Unicode's mappings](bugs/fixed/sql/latin1-case-mapping.md)
- [A latin1 result dropped characters](bugs/fixed/sql/latin1-drops-characters.md)
- [A definition lost the character set of its literals](bugs/fixed/sql/latin1-literals-in-definitions.md)
- [A latin1 ENUM or SET did not accept its own bytes](bugs/fixed/sql/latin1-members-from-bytes.md)
- [A binary connection could not name the latin1 members that it had defined](bugs/fixed/sql/latin1-members-on-binary-connection.md)
- [A latin1 parameter changed in a temporary table's BLOB](bugs/fixed/sql/latin1-parameter-of-temporary-table.md)
- [A latin1 TEXT column truncated values that fit](bugs/fixed/sql/latin1-text-capacity.md)
- [Columns of release 0.2.0 silently merged keys that MySQL distinguishes](bugs/fixed/sql/legacy-collation-weights.md)
- [A join of a legacy and a converted column depended on its plan](bugs/fixed/sql/legacy-join-depends-on-index.md)
- [LIKE ignored NO_BACKSLASH_ESCAPES and wildcards as escapes](bugs/fixed/sql/like-escapes.md)
- [A list could not name the member '' of a SET](bugs/fixed/sql/list-with-empty-set-member.md)
- [LOAD DATA ran SET in the order of the columns](bugs/fixed/sql/load-assignment-order.md)
- [The checks of LOAD DATA missed some values of SET](bugs/fixed/sql/load-checks-miss-indirect-values.md)
- [LOAD DATA misread a date that passed through a variable](bugs/fixed/sql/load-date-through-variable.md)
- [LOAD DATA dropped backslashes](bugs/fixed/sql/load-dropped-backslashes.md)
- [Lines that LOAD DATA IGNORE skipped left gaps among the ids](bugs/fixed/sql/load-ignore-leaves-id-gaps.md)
- [LOAD DATA ignored records instead of lines](bugs/fixed/sql/load-ignored-lines.md)
- [A large LOAD DATA read the table that a temporary table hides](bugs/fixed/sql/load-ignored-temporary-table.md)
- [LOAD DATA refused a binary field whose variable can become a text](bugs/fixed/sql/load-refuses-field-of-assigned-variable.md)
- [LOAD DATA stored U+FFFD for invalid text](bugs/fixed/sql/load-replaced-invalid-text.md)
- [A subquery of `information_schema` in `LOAD DATA` read the file instead](bugs/fixed/sql/load-subquery-read-the-file.md)
- [LOAD DATA read a field as a number after a conditional assignment](bugs/fixed/sql/load-variable-took-assigned-type.md)
- [LOCATE missed a match in a long text](bugs/fixed/sql/locate-long-text.md)
- [A locking search by a global unique key found no row](bugs/fixed/sql/locking-search-through-lookup.md)
- [Operands of unrelated types gave other answers than in MySQL](bugs/fixed/sql/mixed-expressions.md)
- [Rare expressions with operands of unrelated types differed from MySQL](bugs/fixed/sql/mixed-operand-types.md)
- [The negation of an unsigned parameter got error 1690](bugs/fixed/sql/negated-unsigned-parameter.md)
- [Nested IN subqueries exhausted an aggregator](bugs/fixed/sql/nested-in-subquery.md)
- [A nested `LIMIT` did not take the first rows of the index](bugs/fixed/sql/nested-limit-order.md)
- [Two statements that release 0.4.0 accepted were refused](bugs/fixed/sql/new-refusals-of-stored-values.md)
- [A condition went on after a NULL conjunct](bugs/fixed/sql/null-conjunct.md)
- [A NULL variable made COALESCE compare as text](bugs/fixed/sql/null-variable-type.md)
- [A column of an enclosing query counted as not grouped](bugs/fixed/sql/outer-column-not-grouped.md)
- [A strict write stored the largest DOUBLE for the parameter '1e400'](bugs/fixed/sql/overflowing-parameter-is-stored.md)
- [Searches through a prefix index missed rows](bugs/fixed/sql/prefix-index-ranges.md)
- [One comparison used several results of a random subquery](bugs/fixed/sql/random-subquery-fields.md)
- [Rare statements differed from MySQL](bugs/fixed/sql/rare-differences.md)
- [Statements that had MySQL's answer got error 1235](bugs/fixed/sql/refused-operand-mixes.md)
- [Regular expressions corrupted binary strings](bugs/fixed/sql/regexp-binary-strings.md)
- [REGEXP_INSTR saw the text before its position](bugs/fixed/sql/regexp-position.md)
- [A removed aggregator read its temporary tables as empty](bugs/fixed/sql/removed-aggregator-reads-empty-table.md)
- [A repeated local time split groups and broke the order](bugs/fixed/sql/repeated-hour-splits-groups.md)
- [A repeated statement had its side effects twice](bugs/fixed/sql/repeated-side-effects.md)
- [A repeated subquery lost the order of its `UNION`](bugs/fixed/sql/repeated-subquery-lost-its-order.md)
- [A repeated subquery sorted the rows of a joined JSON_TABLE](bugs/fixed/sql/repeated-subquery-sorts-joined-rows.md)
- [The uses of one subquery chose different tied rows](bugs/fixed/sql/repeated-subquery-ties.md)
- [ROLLUP confused two keys with equal expressions](bugs/fixed/sql/rollup-equal-keys.md)
- [ROLLUP returned a row for no input, and totals of another sample](bugs/fixed/sql/rollup-rows.md)
- [INSERT ... SELECT and LOAD DATA rounded the quotients of defaults](bugs/fixed/sql/rounded-quotient-of-default.md)
- [A running total in a user variable lost its fraction](bugs/fixed/sql/running-total-variable.md)
- [Safe update mode allowed writes of whole tables, and refused joins by key](bugs/fixed/sql/safe-updates-key-rule.md)
- [ALTER TABLE computed other generated values than INSERT](bugs/fixed/sql/schema-job-computed-other-values.md)
- [Writes to a table that references itself went in partition order](bugs/fixed/sql/self-reference-row-order.md)
- [`FOR UPDATE` in `SET` needed a privilege that MySQL does not require](bugs/fixed/sql/set-for-update-was-refused.md)
- [Set operations and recursions lost digits](bugs/fixed/sql/set-operation-digits.md)
- [`ONLY_FULL_GROUP_BY` accepted an ungrouped column of a `LATERAL` table](bugs/fixed/sql/single-row-table-dependence.md)
- [A skipped row left a gap among the ids of one INSERT](bugs/fixed/sql/skipped-row-generated-ids.md)
- [A subquery of an ENUM gave its number to a BIT column](bugs/fixed/sql/subquery-gives-member-number-to-bit.md)
- [Literals from a subquery overrode the collation of a column](bugs/fixed/sql/subquery-literal-collation.md)
- [A quotient differed from itself across a subquery](bugs/fixed/sql/subquery-quotient-digits.md)
- [A SUM of quotients lost its extra digits](bugs/fixed/sql/sum-of-quotients.md)
- [ALTER TABLE changed the rows of a temporary table](bugs/fixed/sql/temporary-alter-changed-rows.md)
- [Three statements confused a temporary table with the name that it hides](bugs/fixed/sql/temporary-table-hides-name.md)
- [A time with a fraction was read as a date](bugs/fixed/sql/time-text-read-as-date.md)
- [Time zone names were case-sensitive](bugs/fixed/sql/time-zone-name-case.md)
- [One failed read made a time zone unknown](bugs/fixed/sql/time-zone-read-failure.md)
- [UPDATE under two aliases was refused if it could change a generated key](bugs/fixed/sql/two-aliases-refused-for-generated-key.md)
- [An UPDATE that changed nothing set ON UPDATE CURRENT_TIMESTAMP](bugs/fixed/sql/unchanged-update-sets-timestamp.md)
- [UNION turned characters into question marks](bugs/fixed/sql/union-character-set.md)
- [MODIFY changed which of two duplicates an upsert updates](bugs/fixed/sql/unique-key-order.md)
- [A subquery ran in the wrong partition if the outer key could not match](bugs/fixed/sql/unmatchable-shard-key.md)
- [`ORDER BY ... LIMIT` and `MIN` missed low `BIGINT UNSIGNED` values](bugs/fixed/sql/unsigned-batch-order.md)
- [UPDATE ignored generated columns in its order and its reads](bugs/fixed/sql/update-ignored-generated-columns.md)
- [The result of an UPDATE of a unique key depended on the shard key](bugs/fixed/sql/update-order.md)
- [A subquery of an UPDATE read the statement's own writes](bugs/fixed/sql/update-reads-own-writes.md)
- [UPDATE ... SET g = DEFAULT did not compute a generated column again](bugs/fixed/sql/update-to-default-keeps-generated-value.md)
- [An upsert ignored the table of an assigned column](bugs/fixed/sql/upsert-qualifier.md)
- [A subquery of an upsert read the wrong version of its table](bugs/fixed/sql/upsert-reads-own-writes.md)
- [An INSERT read user variables of another row](bugs/fixed/sql/upsert-reads-variable.md)
- [An upsert read a converted value instead of its source column](bugs/fixed/sql/upsert-source-columns.md)
- [The first digits of UUID() repeated within a statement](bugs/fixed/sql/uuid-prefix-repeats.md)
- [A variable with `UUID()` conflicted with a column of the default collation](bugs/fixed/sql/uuid-variable-collation.md)
- [Valid statements got errors](bugs/fixed/sql/valid-statement-errors.md)
- [A condition ran before its variable was assigned](bugs/fixed/sql/variable-condition-pushdown.md)
- [A text that was cut from a numeric variable became latin1](bugs/fixed/sql/variable-cut-from-variable.md)
- [Names of user variables ignored only the case of ASCII letters](bugs/fixed/sql/variable-name-case.md)
- [A variable with a text that was cut from a date got error 1267](bugs/fixed/sql/variable-of-cut-date.md)
- [A user variable replaced bytes by question marks](bugs/fixed/sql/variable-replaces-bytes.md)
- [Subqueries and conditions missed the assignments of their statement](bugs/fixed/sql/variables-in-subqueries.md)
- [The column of a view lacked the comment of its source](bugs/fixed/sql/view-column-lacks-comment.md)
- [An unused part of a view listed the columns of a hidden table](bugs/fixed/sql/view-listed-hidden-columns.md)
- [A materialized view had no rows for a range from the zero date](bugs/fixed/sql/view-range-invalid-bound.md)
- [A view's rows depended on the reader's collation](bugs/fixed/sql/view-reader-collation.md)
- [A materialized view or an index answered LOCATE() in the wrong collation](bugs/fixed/sql/view-serves-search-in-other-collation.md)
- [A materialized view answered for another time zone](bugs/fixed/sql/view-time-zone-of-text.md)
- [A view used its reader's account for the grant tables and CURRENT_USER()](bugs/fixed/sql/view-used-reader-account.md)
- [Materialized views and indexed expressions ignored collation_connection](bugs/fixed/sql/views-and-indexes-ignore-connection-collation.md)
- [A row comparison with `RAND()` could not read a `ROLLUP` key or a computed group key](bugs/fixed/sql/volatile-comparison-of-rollup-key.md)
- [A volatile derived table ran for each outer row](bugs/fixed/sql/volatile-derived-table.md)
- [The left side of IN was evaluated for each item](bugs/fixed/sql/volatile-in-operand.md)
- [A window in a common table returned another of several equal texts](bugs/fixed/sql/window-extreme-in-common-table.md)
- [A quotient did not equal its own window maximum](bugs/fixed/sql/window-quotient-comparison.md)
- [An UPDATE or DELETE read tables without SELECT](bugs/fixed/sql/write-reads-without-select.md)
- [The year 0 was a leap year](bugs/fixed/sql/year-zero-calendar.md)

## Fixed bugs: storage

- [A leaf without room for a compaction exited, was not demoted, or was never readmitted](bugs/fixed/storage/compaction-without-space.md)
- [A leaf whose compaction met a damaged block stayed degraded](bugs/fixed/storage/damaged-leaf-never-rebuilt.md)
- [Occasional deletions stalled the store of a nearly full leaf](bugs/fixed/storage/deletion-flushes-fill-level-0.md)
- [DELETE freed no space on a nearly full pair](bugs/fixed/storage/deletions-free-no-space.md)
- [DELETE on a nearly full pair stopped both leaves](bugs/fixed/storage/deletions-stop-full-pair.md)
- [The disk reserve stopped leaves, and kept deleted rows](bugs/fixed/storage/disk-reserve-blocks-recovery.md)
- [A dropped table kept its space on a half-full disk](bugs/fixed/storage/dropped-table-keeps-space.md)
- [A failing disk gave a spilled transaction an error that is not retryable](bugs/fixed/storage/failed-disk-error-is-not-retryable.md)
- [The ingestions of a load kept flushes waiting](bugs/fixed/storage/ingestions-starve-flushes.md)
- [On nearly full disks, a large commit never ended](bugs/fixed/storage/large-commit-on-full-disks.md)
- [Large commits on nearly full disks stopped both leaves of a pair](bugs/fixed/storage/large-commits-fill-disk.md)
- [One large DELETE filled the disks of a healthy pair](bugs/fixed/storage/large-commits-ignore-keys.md)
- [A pair with a low disk reserve refused the statements that free its space](bugs/fixed/storage/low-reserve-refuses-cleanup.md)
- [A damaged footer kept a leaf with a half-full disk from starting](bugs/fixed/storage/lsm-salvage-lacks-space.md)
- [A damaged file changed the storage engine of a leaf with one thread](bugs/fixed/storage/quarantine-changes-engine.md)
- [One damaged block cost all only copies of a shard](bugs/fixed/storage/quarantine-of-only-copies.md)
- [The remains of a deleted copy could catch up with rows of their own](bugs/fixed/storage/remains-of-deleted-copy.md)
- [The log for an absent partner filled the survivor's disk](bugs/fixed/storage/retained-log-fills-disk.md)
- [A slow disk blocked the leaf threads, so reads of cached rows failed](bugs/fixed/storage/slow-disk-blocks-leaf-threads.md)
- [An unreadable sector caused no failover](bugs/fixed/storage/unreadable-sector.md)
- [The build of a materialized view took the reserve of both disks of a pair](bugs/fixed/storage/view-build-fills-disks.md)
- [CREATE MATERIALIZED VIEW waited without a deadline on a low disk reserve](bugs/fixed/storage/view-build-waits-for-space.md)

## Fixed bugs: transactions

- [A locking SELECT that assigned a variable deadlocked](bugs/fixed/transactions/assigning-statement-deadlocks.md)
- [The subquery of SET took no lock](bugs/fixed/transactions/assignment-subquery-takes-no-lock.md)
- [After `COMMIT AND CHAIN`, a summary locked no source row](bugs/fixed/transactions/chained-summary-locks.md)
- [A subquery that claims a row ran twice](bugs/fixed/transactions/claim-subquery-runs-twice.md)
- [One wrong wall clock ended the real-time order of commits](bugs/fixed/transactions/clock-jump-breaks-order.md)
- [A co-located subquery of a locking read used no snapshot](bugs/fixed/transactions/colocated-subquery-snapshot.md)
- [A query whose first row needs no table always got error 1213](bugs/fixed/transactions/constant-row-aborts-transaction.md)
- [A counter stayed shared after a rollback to a savepoint](bugs/fixed/transactions/counter-lock-after-savepoint.md)
- [Counter updates of one row deadlocked when they added zero](bugs/fixed/transactions/counter-update-deadlock.md)
- [A schema job's table lock made a client the victim of a deadlock](bugs/fixed/transactions/deadlock-through-table-lock.md)
- [Idle holders of a shared lock hid a deadlock](bugs/fixed/transactions/deadlock-with-many-holders.md)
- [Two ways to set the default isolation level counted as an assignment](bugs/fixed/transactions/default-isolation-counts-as-assigned.md)
- [Detaching or stopping a leaf ended the snapshots on it](bugs/fixed/transactions/detach-ends-snapshots.md)
- [Rows expired under `LOCK TABLES`](bugs/fixed/transactions/expiration-under-table-lock.md)
- [Generated ids stayed below an explicit one after a failover](bugs/fixed/transactions/explicit-id-during-failover.md)
- [A counter update without a match kept no lock under REPEATABLE READ](bugs/fixed/transactions/failed-comparison-keeps-no-lock.md)
- [A refused large write kept its staged parts](bugs/fixed/transactions/fenced-write-keeps-parts.md)
- [One failover gave error 1180 to an idle aggregator after a clock jump](bugs/fixed/transactions/idle-aggregator-unknown-outcome.md)
- [An INSERT did not wait for the holder of its duplicate](bugs/fixed/transactions/insert-passes-row-lock.md)
- [The ids of a large `INSERT ... SELECT` were not consecutive](bugs/fixed/transactions/insert-select-id-gaps.md)
- [A large commit blocked plain reads of its rows on other leaves](bugs/fixed/transactions/large-commit-blocks-reads.md)
- [A large write could commit after its user-level lock was lost](bugs/fixed/transactions/large-write-loses-fencing-token.md)
- [Under clock skew, REPEATABLE READ saw later writes](bugs/fixed/transactions/lazy-snapshot-with-clock-skew.md)
- [A large load committed under read_only](bugs/fixed/transactions/load-after-read-only.md)
- [The generated ids of LOAD DATA were not consecutive](bugs/fixed/transactions/load-ids-not-consecutive.md)
- [Aliases under LOCK TABLES were not enforced](bugs/fixed/transactions/lock-aliases-not-enforced.md)
- [The next holder of a lock missed the previous holder's commit](bugs/fixed/transactions/lock-released-before-commit-visible.md)
- [COMMIT ended the snapshot of LOCK TABLES](bugs/fixed/transactions/lock-tables-snapshot.md)
- [FOR UPDATE OF did not find a view](bugs/fixed/transactions/locking-clause-of-view.md)
- [NOWAIT met the locks of a large transaction after its COMMIT](bugs/fixed/transactions/locks-after-large-commit.md)
- [One leaf's failure gave error 1180 after a long lock wait](bugs/fixed/transactions/long-lock-wait-unknown-outcome.md)
- [RESTORE and LOAD DATA lost rows and index entries](bugs/fixed/transactions/merge-before-staged-commit.md)
- [A missing part of a staged commit aborted the leaf](bugs/fixed/transactions/missing-staged-part.md)
- [Locking clauses of inner queries were dropped](bugs/fixed/transactions/nested-locking-clauses.md)
- [A locked parent row did not block new children](bugs/fixed/transactions/parent-lock-excludes-children.md)
- [A partitioned aggregator ignored table locks and account changes](bugs/fixed/transactions/partitioned-aggregator-ignores-locks.md)
- [A transaction got answers after it had lost a lock](bugs/fixed/transactions/reads-after-lost-locks.md)
- [FOR SHARE of a reference table needed partition 0](bugs/fixed/transactions/reference-lock-needs-first-partition.md)
- [An unchanged upsert locked only one copy of a reference row](bugs/fixed/transactions/reference-lock-on-one-copy.md)
- [Reads of a reference table chose a copy that could not answer](bugs/fixed/transactions/reference-read-without-master.md)
- [A leaf that refused service delayed transactions on other pairs](bugs/fixed/transactions/refusing-pair-stalls-others.md)
- [A rejected row could exhaust AUTO_INCREMENT](bugs/fixed/transactions/rejected-row-advances-sequence.md)
- [Prepared rows stayed locked for 13 s after a network cut had healed](bugs/fixed/transactions/resolution-after-healed-cut.md)
- [`ROLLBACK TO SAVEPOINT` after an aborted previous writer ended a leaf](bugs/fixed/transactions/savepoint-after-aborted-writer-released-too-much.md)
- [sql_select_limit locked rows that it did not return](bugs/fixed/transactions/select-limit-locks.md)
- [New and refilled leaves lost their rows in a compaction](bugs/fixed/transactions/sequence-number-zero.md)
- [Two transactions deadlocked on one row with a global unique key](bugs/fixed/transactions/sharded-row-deadlock.md)
- [Transactions that shared a counter missed each other's updates](bugs/fixed/transactions/shared-counter-write-skew.md)
- [SKIP LOCKED locked matches beyond its limit](bugs/fixed/transactions/skip-locked-beyond-limit.md)
- [SKIP LOCKED skipped and locked the rows below an aggregate](bugs/fixed/transactions/skip-locked-derived-table.md)
- [MIN() with SKIP LOCKED locked a row in each partition](bugs/fixed/transactions/skip-locked-extreme.md)
- [SKIP LOCKED lost rows of a hash join](bugs/fixed/transactions/skip-locked-loses-rows.md)
- [Concurrent SKIP LOCKED consumers read the whole queue](bugs/fixed/transactions/skip-locked-reads-backlog.md)
- [A clock snapshot showed wrong counters after a leaf's restart](bugs/fixed/transactions/snapshot-counts-replayed-increment-twice.md)
- [A failover ended the snapshots that began during a large commit](bugs/fixed/transactions/snapshot-lost-after-large-commit.md)
- [Snapshots got error 1213 when other tables were truncated](bugs/fixed/transactions/snapshot-lost-during-truncate.md)
- [A snapshot chose a reference table's copy on a failed leaf](bugs/fixed/transactions/snapshot-of-lost-reference-copy.md)
- [A snapshot read a recreated table as empty](bugs/fixed/transactions/snapshot-of-recreated-table.md)
- [A snapshot could not read a partition that it wrote after a move](bugs/fixed/transactions/snapshot-write-after-move.md)
- [A locking read with LIMIT took the order of its subquery](bugs/fixed/transactions/subquery-order-in-locking-read.md)
- [`FOR SHARE` in a summary did not lock its subqueries](bugs/fixed/transactions/summary-subquery-locks.md)
- [CREATE TEMPORARY TABLE got error 1180 and left its transaction open](bugs/fixed/transactions/temporary-table-reports-unknown-outcome.md)
- [UNLOCK TABLES did not commit](bugs/fixed/transactions/unlock-tables-commit.md)
- [A locking read saw its unlocked tables outside the snapshot](bugs/fixed/transactions/unlocked-table-snapshot.md)
- [A write of another table ended a table lock](bugs/fixed/transactions/unrelated-write-ends-table-lock.md)
- [Ten connections held one GET_LOCK](bugs/fixed/transactions/user-lock-added-threads.md)
- [GET_LOCK failed for 11 s after a network cut had healed](bugs/fixed/transactions/user-lock-after-healed-cut.md)
- [A GET_LOCK holder committed after its aggregator's restart](bugs/fixed/transactions/user-lock-fast-restart.md)
- [An ALTER TABLE outlived its GET_LOCK](bugs/fixed/transactions/user-lock-schema-job.md)
- [A leaf that skipped a map version raised no fencing barrier](bugs/fixed/transactions/user-lock-skipped-map-version.md)
- [A write with error 1180 committed under the next GET_LOCK holder](bugs/fixed/transactions/user-lock-unknown-outcome.md)
- [The merge of a materialized view ended a table lock](bugs/fixed/transactions/view-merge-ends-table-lock.md)
- [A paused aggregator wrote after `read_only` was on](bugs/fixed/transactions/write-after-read-only.md)

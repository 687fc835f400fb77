# The check of a dump's position missed two kinds of newer dump

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A channel skipped rows without an error after one table was copied again from the successor of a failed source,
and after two dumps of one source were loaded at the same time.

**Cause.** `CheckDumpPosition` took the successor's UUID for that of a split shard. It also accepted a newer dump while the
first one had not inserted a row yet.

**Fix.** A dump counts as a split shard only if no channel has applied GTIDs of its servers. A dump's session holds a named lock
for its source, and a first or newer position needs that lock.

**Cost.** A split shard that is loaded after the channels have started needs one more statement, which the error names. As for
any holder of a named lock, the connection of a dump ends if that lock is lost.

**Tests.** `test_dump_of_the_successor_of_a_followed_source_is_refused` and
`test_newer_dump_is_refused_while_another_one_is_loading`.

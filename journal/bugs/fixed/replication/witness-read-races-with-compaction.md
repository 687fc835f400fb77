# A witness reported damage when a read raced with the rewrite of its file

**Found by** runs with 200 and 1,000 leaves, whose witnesses logged `wrong checksum` and `cannot open` on intact disks.

**Symptom.** The witness counted as unverified afterwards, so a cluster with two witnesses refused a takeover. The witness also refused the
primary's next records, which caused a `witness_log_gap` if another witness was full.

**Cause.** A worker opens a record file by its path, after the loop has looked up the offset. A compaction can replace the file in between, and an
obsolete file can be deleted. The server erased the partition's session after every failed read. The store also forgot an intact run after any
error, such as `EMFILE`.

**Fix.** A failed read waits for a running compaction of its file, and is repeated if the index no longer has its location. The store forgets a run
only if it is damaged, unreadable or missing. It reports each such loss, and only that erases the session. This also covers a compaction that omits
a damaged run, after which the witness used to stay verified.

**Test.** `RecordStoreTest.ReadsThatRaceWithACompactionOrADeletionLoseNothing` and `OnlyDamageMakesTheStoreForgetARun` failed with the former
handling of errors. `CompactionReportsTheDamagedRunsThatItOmits` covers the new report.

# The only copy aborted if a refill began during commits of large rows

**Found by** the independent model-run test of replication and storage.

**Symptom.** `check failed: payload.size() <= kMaxPayloadSize`, for a message of 333 MB.

**Cause.** A snapshot sent all metadata in one message, including partly applied rows. A probe's reply likewise had
the replica's whole unapplied tail.

**Fix.** The metadata travels in parts, under the snapshot's credits. A reply has at most about 16 MiB of the records
that the restarted primary lacks, and the primary probes again for more.

**Test.** `SnapshotCarriesMetadataAboveTheSizeOfAMessage` and `RestartedPrimaryAdoptsALongTailInSeveralProbes` of
`FailoverTest`.

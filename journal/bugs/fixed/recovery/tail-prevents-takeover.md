# After a crash of both leaves, the witness log was unusable

**Found by** an independent model-run test of solo leaves and takeovers.

**Symptom.** Both leaves failed while B had a record that A lacked. A restarted, served alone, and was lost. B returned with its intact disk,
but logged `its witnesses lack records`. `FORCE` then lost 105 of 400 acknowledged rows, although three running witnesses had them.

**Cause.** After a crash, rows can have the effect of a record that the log does not show as committed. A restart without the partner may have
given up such a record, so B was never allowed to truncate its tail. A running primary sends a snapshot instead, but a candidate has no primary.

**Fix.** At its start, a leaf reads the rows that its tail writes. A row with another value proves that the record has no effect on it, and
metadata is saved only together with its position. A tail without any possible effect can be truncated, by a takeover, by `FORCE` and by a
restart. Storing the applied position with every record would be exact, but costs a write for each record and needs a new format.

**Cost and limit.** A start reads one row for each write in a tail. A tail with a range deletion, an ingestion or a write of the stored value
needed a [second fix](tail-with-possible-effect-prevents-takeover.md). Damage of the log still prevents the takeover.

**Tests.** The two tests of `PairCrashTest` failed without the fix. `DivergenceTest.TailIsReflectedUnlessTheRowsShowOtherValues` checks the rule.

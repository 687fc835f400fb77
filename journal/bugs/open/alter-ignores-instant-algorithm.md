# ALTER TABLE ignores ALGORITHM = INSTANT (open)

**Found by** the [audit of statements without an effect](../../design/statements-without-effect.md).

**Symptom.** `ADD KEY (a), ALGORITHM = INSTANT` starts an index build instead of error 1845.

**Cause.** The algorithm is parsed and ignored. A fix must refuse only what MySQL refuses too, or it would stop a channel.

**Test.** `test_instant_algorithm_is_refused_for_an_index` is expected to fail.

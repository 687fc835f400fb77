# ALTER TABLE runs two statements that MySQL refuses (open)

**Found by** the [audit of statements without an effect](../../design/statements-without-effect.md), and an independent model-run test of
the fixes of table locks.

**Symptom.** `ADD KEY (a), ALGORITHM = INSTANT` starts an index build instead of error 1845. `ALTER TABLE t` succeeds under
`LOCK TABLES t AS other WRITE` instead of error 1100.

**Cause.** The algorithm is parsed and ignored. The second statement has no diagnosis.

**Test.** `test_alteration_gets_the_error_of_mysql` is expected to fail.

# ALTER TABLE ignored ALGORITHM = INSTANT

**Found by** the [audit of statements without an effect](../../../design/statements-without-effect.md).

**Symptom.** `ADD KEY (a), ALGORITHM = INSTANT` started an index build instead of error 1845.

**Cause.** The algorithm was parsed and ignored.

**Fix.** `INSTANT` gets error 1845 or 1846 if the job would read rows and MySQL refuses the change too. A channel is exempt, because its
source has run the statement. The first version [refused too much](instant-algorithm-refuses-accepted-changes.md).

**Cost.** None.

**Test.** `test_instant_algorithm_is_refused_as_in_mysql`.

# Transactions that shared a counter missed each other's updates

**Found by** the independent model-run test of the core under load and faults.

**Symptom.** Two transactions updated one counter. Each then failed to decrement a second counter, and incremented the
one that the other had tried. MySQL's lock of the first row excludes that.

**Cause.** Under READ COMMITTED a failed comparison keeps no lock, and a counter update does not make earlier locks
exclusive.

**Fix.** A transaction that shares a counter keeps the lock of a failed comparison. So orders of several items queue on
a sold-out one.

**Test.** `IncrementTest.FailedDecrementKeepsLockAfterASharedIncrement`.

# Row expiration can resume before an interrupted load is complete (open)

**Found by** a review of the pause of row expiration during loads.

**Symptom.** Expiration can delete parents before the children that restrict them arrive:

- A load stops for over 30 s within its first 90 s, when each child already has some rows.
- A load stops for over five hours, or its breaks add up to six.
- A load stops for over 30 s, no parent had expired when it began, and one expires meanwhile.

**Cause.** No statement marks the end of a load. The [hold](../fixed/schema/expiration-after-paused-load.md) infers it from the rows, and in
these cases they look like those of a complete load. A pause that the master has missed is also found only at its next slice, a second later.

**Test.** `ExpirationHoldTest.AShortLoadThatIsInterruptedWithinAChildKeepsParents` is expected to fail.

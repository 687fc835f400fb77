# A promotion gave an account the privileges of a local account

**Found by** a review of the fixes of privileges.

**Symptom.** After `PROMOTE STANDBY`, an account of the source had the privileges of the standby's own account that had the name
of its role.

**Cause.** A role is stored as a name, and the promotion keeps the standby's own accounts.

**Fix.** The promotion removes such a role with a warning, by the rule that `RESTORE ... WITH ACCOUNTS` has.

**Test.** `StandbyTest.PromotionGrantsNoLocalAccountWithTheNameOfARole`.

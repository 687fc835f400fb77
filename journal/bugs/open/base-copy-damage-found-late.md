# Damage in a large base copy is found late (open)

**Found by** the author of the [check of base copies](../fixed/archive/lost-base-copy.md).

**Symptom.** A leaf thread needs an hour for each GB of its copies to find damage. A restore that needs the copy fails until then.

**Cause.** A check reads at most 8 MiB, every 30 s, to limit the traffic to the storage.

**Test.** `LostBaseCopyTest.DamageAtTheEndOfALargeCopyIsFoundByTheNextCheck` is expected to fail.

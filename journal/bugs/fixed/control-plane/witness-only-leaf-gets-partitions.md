# A witness-only leaf got partitions

**Found by** an independent model-run test of solo leaves and takeovers.

**Symptom.** A spare was restarted under its name with `--witness-only` and an empty data directory. It later replaced a failed leaf, and held all partitions.

**Cause.** A new node inherited the assignment of the node whose name it took.

**Fix.** A witness-only leaf inherits nothing. It is refused under the name of a member, whose partitions it could not take.

**Tests.** Both tests of `WitnessOnlyRegistrationTest` failed without the fix.

# A leaf without its identity file deleted the last copies

**Found by** the independent model-run test of recovery.

**Symptom.** After one start without `control/identity`, 507 of 1,000 rows remained.

**Cause.** The leaf created a new identity, which the map assigned no partitions, and took its copies for moved ones.

**Fix.** A node does not create an identity beside a shard directory. It exits with an error that names the file.

**Test.** `test_leaf_without_its_identity_keeps_its_copies`.

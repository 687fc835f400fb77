# The package had the previous version and lacked the alert rules

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** It was numbered 0.2.0, and a link of its manual led nowhere.

**Cause.** Neither was updated with the code.

**Fix.** It has version 0.3.0, and installs the rules where the manual links to them.

**Test.** `test_unpacked_package_runs_the_marketplace`.

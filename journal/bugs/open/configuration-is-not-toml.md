# twinleaf.toml is not read as TOML (open)

**Found by** an independent model-run test of upgrades and the operator's procedures.

**Symptom.** A `#` ends a string without an error, so `"rack #1"` and `"rack #2"` are one failure domain, and
`data-dir = "data#1"` creates the directory `"data`. An array on several lines, a comment after `[leaf]` and `268_435_456` are
refused. `json-log` under `[aggregator]` also applies to the leaf.

**Cause,** from reading the code. `main.cc` uses the line-based parser of CLI11, and both roles' `json-log` options set one
variable.

**Test.** `test_string_of_the_configuration_can_have_a_number_sign` in `tests/cluster/operations/test_deployment.py` is expected
to fail.

# twinleaf.toml was not read as TOML

**Found by** an independent model-run test of upgrades and the operator's procedures.

**Symptom.** A `#` ends a string without an error, so `"rack #1"` and `"rack #2"` are one failure domain, and
`data-dir = "data#1"` creates the directory `"data`. An array on several lines, a comment after `[leaf]` and `268_435_456` are
refused. `json-log` under `[aggregator]` also applies to the leaf.

**Cause.** `main.cc` uses the line-based parser of CLI11, and both roles' `json-log` options set one
variable.

**Fix.** toml++ parses the file, and each role has its own `json-log`.

**Cost.** A file that is not TOML, such as one with an unquoted string, is refused with its line number.

**Test.** `test_string_of_the_configuration_can_have_a_number_sign`, `test_error_of_the_configuration_names_its_cause` and
`test_node_reads_its_section_and_survives_a_reload_during_its_start` failed without the fix.

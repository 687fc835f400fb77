# The output of mysqlbinlog fails at CREATE DATABASE (open)

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** `mysqlbinlog | mysql` gets error 1049, because `use shop` precedes `CREATE DATABASE shop`.

**Cause,** from reading the code. `WriteEvent` never sets the header flag 0x8, with which MySQL suppresses that line.

**Test.** `test_output_of_mysqlbinlog_uses_no_database_before_its_creation` in `tests/cluster/binary_log/test_positions.py` is
expected to fail.

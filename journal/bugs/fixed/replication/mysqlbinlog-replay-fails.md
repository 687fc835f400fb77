# The output of mysqlbinlog failed at CREATE DATABASE

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** `mysqlbinlog | mysql` got error 1049, because `use shop` preceded `CREATE DATABASE shop`.

**Cause.** `WriteEvent` never set the header flag 0x8, with which MySQL suppresses that line.

**Fix.** From cluster version 6 on, the statements on databases have the flag.

**Cost.** None.

**Tests.** `test_output_of_mysqlbinlog_uses_no_database_before_its_creation`.

# A cut-off aggregator listed an old schema

**Found by** the independent model-run test of Go, Django and dumps.

**Symptom.** `SHOW TABLES` omitted an acknowledged table, so mysqldump succeeded without it.

**Cause.** A failed synchronization with the master was ignored.

**Fix.** A result that depends on the catalog needs the master or a majority of the voters, or for one table the fences
of a leaf. Otherwise it is error 1213, which costs the listing while most voters are down.

The error alone made it worse: mysqldump takes a failed `SHOW TABLES` for an empty database. That refusal now also closes
the connection, so that the next statement of the dump fails. An answer from all partitions, with no newer map, also
confirms the schema, so that a dump works after the loss of most voters. A test of connectors found that `CREATE` needs
no leaf, and so could be missed. It now waits up to 20 s for one partition or all aggregators, and then gives error 1180.

With `--skip-lock-tables` the dump has no next statement, and no answer to `SHOW TABLES` makes it fail. So for a client
whose `program_name` is `mysqldump`, the preceding `COM_INIT_DB` confirms the catalog. Doing that for all clients would
refuse logins with a database while most voters and one pair are down.

**Test.** `MasterLossTest.ACreationIsNotAcknowledgedWhileTheLeavesCanConfirmTheOldSchema`,
`SessionTest.CutOffAggregatorDoesNotListAnOldSchema`, `test_dump_through_a_cut_off_aggregator_fails`.

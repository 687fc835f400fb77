# A dump could have constraints that MySQL refuses

**Found by** the [fix of other dumps that MySQL refused](dump-refused-by-mysql.md), which left these.

**Symptom.** MySQL answered with error 3822 or 1826 if two checks or foreign keys of a database had one name, and with 3733 if a foreign key
referenced a `VIRTUAL` column.

**Cause.** The name of a constraint is unique only within its table, and release 0.4.0 accepted such a key.

**Fix.** `SHOW CREATE TABLE` puts the names of the newer table, or that key, in comments that only Twinleaf executes. It does so only if
`character_set_results` is binary, as in the dump tools, because drivers parse the definition.

**Cost.** MySQL generates other names, and lacks the key that it cannot have.

**Test.** `test_both_servers_accept_the_constraints_of_a_dump`.

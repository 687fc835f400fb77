# A column name ran as SQL when a dump was loaded into MySQL

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** A shard key column whose name contained `*/;CREATE USER ...` created that account in MySQL. The binary log had the same text.

**Cause.** `SHARD KEY` and `TTL` stand in a versioned comment, and MySQL ignores quotes while it skips one.

**Fix.** Inside that comment, a name with `*/` or `/*` is a hexadecimal literal, which the parser accepts in these two clauses. Omitting the
clause would have lost it in a reload, and refusing such names would not have helped existing tables.

**Cost.** Release 0.4.0 refuses the new text of such a table with a syntax error.

**Test.** `test_names_stay_names_in_a_dump` failed without the fix.

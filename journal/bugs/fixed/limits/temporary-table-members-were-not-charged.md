# The members and texts of temporary tables were not charged

**Found by** an independent model-run test of crashes.

**Symptom.** 1,400 temporary tables with an `ENUM` of 15,000 members took an aggregator to 700 MiB of 256.

**Cause.** The estimate was 1 KiB for each column, whatever its definition. A transaction also kept the definitions of the tables that it had dropped.

**Fix.** The estimate includes the encoded definition and the members. A dropped table returns its share, and only its storage ids stay.

**Test.** `test_temporary_tables_count_the_members_of_their_types`.

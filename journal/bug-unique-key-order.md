# MODIFY changes which of two duplicates an upsert updates (open)

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** After a unique column becomes nullable, a row that duplicates two different rows updates the other one than
in MySQL.

**Cause.** Keys without nullable columns are tested first. Twinleaf ranks them by the current definition, and MySQL
keeps the order of earlier definitions among equal ranks.

**Fix.** Not attempted. It needs the rank of each key in the catalog.

**Test.** A case of `test_write_stores_the_value_of_mysql` is expected to fail.

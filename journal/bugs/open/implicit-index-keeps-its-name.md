# A new index cannot take the name of a foreign key's implicit index (open)

**Found by** a comparison of `ALTER TABLE` statements with MySQL 8.4.

**Symptom.** The foreign key `fk1` on the column `fk` has created the index `fk1`. `ALTER TABLE t ADD KEY fk1 (fk)` then gets error 1061, as in
release 0.4.0. MySQL replaces the implicit index. `ALTER TABLE t DROP KEY fk1, ADD KEY fk1 (fk)` works.

**Cause.** The catalog does not record that an index is implicit.

**Why it is open.** A fix needs a new field in stored definitions, which existing tables lack. The name and the columns do not identify such an index,
because a dump declares the same index explicitly. If Twinleaf replaced an explicit index, a MySQL replica would refuse the logged statement.

**Test.** The case `index-with-name-of-implicit-index` of `test_open_differences.py` is expected to fail.

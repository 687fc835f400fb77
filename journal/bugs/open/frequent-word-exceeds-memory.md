# A search for a frequent word gets error 1041 (open)

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** A word with 1,000,000 matches in one partition gets error 1041 with a limit of 512 MB, even with `LIMIT 10`.

**Cause,** from reading the code. `IndexReader::ReadRowKeys` collects all keys, and neither spills nor falls back to a scan.

**Test.** No test shows this bug yet.

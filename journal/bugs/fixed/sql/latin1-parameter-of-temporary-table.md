# A latin1 parameter changed in a temporary table's BLOB

**Found by** an independent model-run test of drivers, ORMs and dumps.

**Symptom.** On a `latin1` connection, the byte E9 became C3A9 as a parameter for a `BLOB` of a temporary table.

**Cause.** The binary protocol decoded every text parameter to UTF-8. The refusal that protects other tables does not see temporary ones.

**Fix.** A parameter in place of a binary string gets its bytes back, as it did in `EXECUTE`. A refusal would have rejected texts that worked.

**Cost.** A statement with a non-ASCII `latin1` parameter looks up its parameter types.

**Test.** `test_parameter_keeps_its_bytes_in_a_temporary_table`.

# A new sequence repeated ids that were inserted during its job

**Found by** the independent model-run test of AUTO_INCREMENT, loads and backups.

**Symptom.** After `MODIFY id ... AUTO_INCREMENT` with `PRIMARY KEY (tenant, id)`, the first generated ids existed
already.

**Cause.** Writers could generate values before the job had fenced the previous version and read its ids.

**Fix.** Without a unique key on the column, an insert that needs a value gets error 1213 until that pass has ended.

**Test.** `ConversionTest.ANewSequenceRepeatsNoValueOfAWriterWithThePreviousDefinition`.

# Three protocol options differed from MySQL

**Found by** the model-run code review.

**Symptom.** `COM_RESET_CONNECTION` restored the login's character set, `CLIENT_IGNORE_SPACE` had no effect, and
`COM_FIELD_LIST` ignored its pattern.

**Cause.** They were not implemented.

**Fix.** A reset restores the global variables, the flag adds its `sql_mode`, and the pattern filters the columns.

**Test.** `CharacterSetTest.ResetRestoresTheGlobalCharacterSet`, `SystemVariableTest.LoginFlagAddsItsSqlMode` and
`ConnectionTest.ListsTheFieldsThatMatchAPattern`.

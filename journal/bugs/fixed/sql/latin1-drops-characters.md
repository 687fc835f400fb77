# A latin1 result dropped characters

**Found by** the independent model-run review of the code against its libraries.

**Symptom.** U+200B and U+FE0F vanished instead of becoming `?`, and a text with 0x1A got more of them.

**Cause.** ICU's default callback skips ignorable characters, and its substitute is 0x1A.

**Fix.** The encoder uses the inverse of the decoder's table.

**Test.** `Latin1Test.ReplacesEachMissingCharacter`.

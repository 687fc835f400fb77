# LOAD DATA dropped backslashes

**Found by** an independent model-run test of applications and their files.

**Symptom.** `D:\Übersicht` and `v1\.2` lost their backslash without an error.

**Cause.** Only an ASCII letter or digit after the escape character was refused.

**Fix.** Only the escape sequences, and the characters that an exporter must escape, are accepted.

**Cost.** A file that escapes other punctuation is now refused.

**Test.** `DelimitedReaderTest.DropsOnlyTheBackslashOfAnEscapeSequence`.

# LOAD DATA changed binary values and NULL markers

**Found by** the independent model-run test of schema changes and loads, and that of clients and connectors.

**Symptom.** A latin1 file stored E9FF as C3A9C3BF in a BLOB. A binary value lost a final 0D. An enclosed `\N` became
`N`. NO_BACKSLASH_ESCAPES was ignored.

**Cause.** The conversion and the CRLF rule applied to the whole file, and enclosed fields skipped the test for NULL.

**Fix.** The fields of binary columns keep their bytes, and the other two follow MySQL.

**Test.** The first four cases of `LoadDataTest`.

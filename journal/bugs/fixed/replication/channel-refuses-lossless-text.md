# A channel stopped at text that the source converted without loss

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** If the source's session had `character_set_client = utf8mb4` and `character_set_connection = utf8mb3` or `latin1`, a
schema change with the comment `clé` stopped the channel. Release 0.4.0 applied it.

**Cause.** `DecodeText` refused each pair of character sets that can lose characters, whatever the text was.

**Fix.** It refuses the text only if the connection's character set lacks one of its characters.

**Cost.** None.

**Test.** `test_schema_change_that_its_settings_do_not_affect_is_applied`.

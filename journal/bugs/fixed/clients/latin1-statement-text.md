# A latin1 connection stored text double-encoded

**Found by** the independent model-run test of clients and connectors.

**Symptom.** UTF-8 after `SET NAMES` in the same message, or after `_utf8mb4`, `N` or `_BINARY`, was converted as
latin1.

**Cause.** The whole message was converted before it was split into statements and tokens.

**Fix.** Each statement is converted when its turn comes, without the strings that have an introducer. A latin1
connection that allows multiple statements lexes each one once more.

**Test.** `CharacterSetTest.SetNamesAppliesToTheRestOfItsMessage` and `IntroducerOverridesTheCharacterSetOfTheClient`.

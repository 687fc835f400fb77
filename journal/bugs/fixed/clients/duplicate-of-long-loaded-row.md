# A large load reported a repeated key in a long row as a malformed message

**Found by** an independent model-run test of the memory of statements.

**Symptom.** A `LOAD DATA` that ran as a job got error 1877, "Malformed report of a duplicate entry", instead of 1062 if the row with the
repeated key had more than about 8 KB. It loaded nothing, as it should. From reading the code, a `RESTORE` took such a key for damage.

**Cause.** A leaf sends the repeated entry in the message of an error, which is truncated at 8,192 bytes. The row could then not be decoded.

**Fix.** `DuplicateEntry::FromStatus` keeps the start of a truncated key, and `FindKeyViolation` names the index from it. The message has
`'...'` for the value of the key, and still gives the lines. No format changes.

**Test.** `test_duplicate_of_a_long_row_names_its_index`.

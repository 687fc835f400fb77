# The errors of foreign keys showed a hidden child table

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** A cascade failed with the duplicate value of a child row that the account could not read, and error 1451 had that child's
definition.

**Cause.** Leaves format these messages, and know no account.

**Fix.** The aggregator removes the value unless the account has `SELECT` on the child, and the definition unless it can see the child. That
includes the warnings of `IGNORE`. It recognizes the table by the text of the message, so no message format changes.

**Cost.** A duplicate in the written table also loses its value if a hidden child in another database has the same name.

**Test.** `PrivilegeTest.ForeignKeyErrorsRevealNothingOfAHiddenTable` failed without the fix.

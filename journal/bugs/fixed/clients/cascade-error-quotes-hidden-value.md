# The error of a cascade quoted a value of an unreadable child

**Found by** an independent model-run test of privileges and TLS.

**Symptom.** If `ON DELETE SET NULL` made a generated column of the child fail, error 1292 showed that row's value to an account
without `SELECT`.

**Cause.** Only the three errors of keys were redacted.

**Fix.** Errors that quote a value do not name their table. So they get a general message if the statement can update a child
that has generated columns, and that the account cannot read.

An independent model-run test found that the first version of the fix also hid which of the account's own columns had refused a
value. An error that names a column which the child lacks now keeps its text.

**Cost.** Such an account gets the general message for the errors of its own expressions too, which name no column.

**Tests.** `AccountTest.CascadeQuotesNoValueOfAnUnreadableChild` and
`AccountTest.ErrorOfAParentKeepsItsValueUnlessAChildHasThatColumn`.

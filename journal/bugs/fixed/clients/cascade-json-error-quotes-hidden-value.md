# A JSON error of a cascade quoted a value of an unreadable child

**Found by** an independent model-run test of the [redaction of cascades](cascade-error-quotes-hidden-value.md).

**Symptom.** If a foreign key's action made a generated column of the child fail with error 3140, 3141 or 3156, the message showed that
row's value to an account without `SELECT`. So did the warnings of a statement that succeeded without `IGNORE`.

**Cause.** The redaction knew four codes of errors that quote a value, and ran only after a failure or with `IGNORE`.

**Fix.** It also has the codes for JSON, character sets, literals and locales, and runs for every statement with warnings.

**Cost.** Such an account gets the general message for these errors and warnings of its own expressions too.

**Test.** `AccountTest.NoConversionInACascadeQuotesAValueOfAnUnreadableChild`.

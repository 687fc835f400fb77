# LOAD DATA missed documented format errors

**Found by** the independent model-run test of clients and connectors.

**Symptom.** ` 01/02/27`, `010227` and `45123` were stored as dates. A quoted header in another order swapped columns,
and a header was stored as a row if the column list had a variable.

**Cause.** The date check saw only leading digits before a separator, and the header check only bare field names.

**Fix.** A date needs a four-digit year in every form. A header's names may be quoted, or name a column of the SET
clause.

**Test.** `LoadDataTest.RefusesADateWithoutALeadingFourDigitYear` and `RecognizesQuotedHeadersAndThoseOfVariables`.

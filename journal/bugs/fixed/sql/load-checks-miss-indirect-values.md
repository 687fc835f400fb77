# The checks of LOAD DATA missed some values of SET

**Found by** a review of the fixes for [dates](../sql/load-date-through-variable.md) and [invalid
text](../sql/load-replaced-invalid-text.md).

**Symptom.** A date such as `04/03/26`, or invalid text that a function replaces, gave no error if it passed through a subquery, another
variable or another column. Neither did a date in `REPLACE(@date, '/', '-')` or `CONCAT(@date, ' ', @time)`.

**Cause.** The checks saw only the fields that the value read directly, and a date had to equal its field.

**Fix.** A value with an indirect input is compared with all variables of the line. A date is also checked if it starts with its field, or
has the field's digits and only functions that cannot reorder them. Equal digits alone would refuse a rearranged `26/03/26`. Any other text
that the statement has built is taken as intended.

**Cost.** A load with computed values decodes its unused variables too.

**Test.** `LoadDataTest.ChecksAFieldThatReachesItsColumnIndirectly`.

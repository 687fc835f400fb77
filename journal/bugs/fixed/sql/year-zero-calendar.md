# The year 0 was a leap year

**Found by** the independent model-run review of the code against its libraries.

**Symptom.** `'0000-02-29'` was valid, and the year had 366 days.

**Cause.** The date library has the proleptic Gregorian calendar.

**Fix.** The conversions to and from day numbers omit that day.

**Test.** `tests/sql/answers/temporal_functions.test`.

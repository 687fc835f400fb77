# A strict write stored the largest DOUBLE for the parameter '1e400'

**Found by** an independent model-run test of drivers and connectors.

**Cause.** A text parameter that overflows was converted to the nearest number before it reached its column, which then saw no overflow.

**Fix.** Such text stays text if it is the value of a column. The write then fails as it does for a literal.

**Test.** `PreparedStatementTest.OverflowingTextIsNotStoredAsTheLargestDouble` failed without the fix.

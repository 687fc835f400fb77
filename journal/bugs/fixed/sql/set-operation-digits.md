# Set operations and recursions lost digits

**Found by** the independent model-run test of query plans.

**Symptom.** `DELETE ... WHERE id / 3 NOT IN (SELECT id / 3 ... UNION ...)` removed rows that match. A quotient in a
`UNION` with a wider type kept only four more digits. A recursive step read 1.255 as 1.25.

**Cause.** Each operand was rounded to its declared scale first, and the previous row of a recursion had the types of
the first anchor.

**Fix.** Operands keep the digits of their quotients for the conversion, and for `IN`. Later anchors widen the previous
row.
An operand with a window or over 43 integer digits is still rounded first. So is a group key, as in MySQL.

**Test.** `tests/sql/answers/quotients.test`.

# UNION turned characters into question marks

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** With a latin1 column first and a utf8mb4 column later, `寿司` became `??`. A `_bin` column in a later branch
lost distinct rows. The default of `LAG` had the same fault.

**Cause.** At equal coercibility, the first operand's collation prevailed.

**Fix.** Set operations, `LAG` and `LEAD` use `DeriveCollation`. A conflict is error 1271, and a literal that the
resulting character set lacks is error 1267, as in MySQL.

**Test.** `tests/sql/answers/subquery_collations.test`.

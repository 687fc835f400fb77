# JSON functions gave other scalars than MySQL

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** A predicate from a derived table, subquery or aggregate was `true` instead of 1. `BINARY(n)` had type 15
instead of 254. A byte order mark was accepted.

**Cause.** The predicate kept its type, all short binary strings had one number, and the parser skips the mark.

**Fix.** Each follows MySQL.

**Test.** `tests/sql/answers/json_functions.test`.

# Binary ENUM and SET columns lost spaces and their character set

**Found by** the independent model-run test of clients.

**Symptom.** The member `'a '` was stored as `'a'`, and a copy or dump of the column was case-insensitive. An ENUM from
a scalar subquery or window function was ordered by number, where MySQL orders it by name.

**Cause.** Assignment trimmed all members, the definition omitted the binary character set, and sorting used the type
alone.

**Fix.** Each follows MySQL.

**Test.** `tests/sql/answers/enum_columns.test`.

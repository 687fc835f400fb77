# LIKE ignored NO_BACKSLASH_ESCAPES and wildcards as escapes

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** `LIKE 'App\Models'` found `AppModels`. `ESCAPE '%'` and `ESCAPE '_'` had no effect.

**Cause.** The default escape was fixed, and wildcards were recognized before the escape.

**Fix.** In that mode the parser supplies an empty escape. An escape character is no wildcard.

**Test.** `tests/sql/answers/text_search.test`.

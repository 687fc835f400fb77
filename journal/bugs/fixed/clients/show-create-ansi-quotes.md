# SHOW CREATE ignored ANSI_QUOTES

**Found by** the independent model-run test of clients and connectors.

**Symptom.** SQLAlchemy reflected tables without columns.

**Cause.** The definition was formatted without the dialect.

**Fix.** Its identifiers are quoted again by the lexer, which also covers stored checks, defaults and views.

**Test.** `SystemVariableTest.AnsiQuotesApplyToDefinitions`.

# ADD COLUMN changed the rows of existing views

**Found by** the independent model-run test of schema changes and loads.

**Symptom.** A correlated subquery and a NATURAL JOIN returned no rows, and other views got errors 1052 and 1222.

**Cause.** A view stored unbound text, with only the outermost `*` expanded.

**Fix.** `QualifyView` qualifies each column, expands `*` and turns NATURAL and USING into ON. ALTER TABLE applies it first to
the views of earlier releases. Since the independent model-run test of upgrades, so does every statement that renames,
drops or replaces one of their sources. Storing the tables' column lists with the view was rejected, because a dump would lose
them.

**Tests.** `ViewTest` and `EarlierViewTest`.

# A few thousand materialized views ended both leaves at every start

**Found by** an independent model-run test of crashes.

**Symptom.** With 4,000 to 9,000 views of empty tables, both leaves ended with `cannot map a fiber stack`, and again after each restart.

**Cause.** Each job thread had a permanent fiber for each view, and each pass started up to four more. Each view also kept two programs with its
table's definition, and every catalog change bound all views in one turn of the loop.

**Fix.** `ViewMaintainer` keeps the due times in one ordered set, and runs at most 32 passes at once. A pass binds its view when it needs to. With
more than 1,024 views, only those that had entries keep their programs.

**Cost.** With more than 1,024 views, each pass of an idle view binds it again. An idle view still costs one read in each partition every 4 s.

**Tests.** `MaterializedViewTest.IdleViewsHoldNoFibers`.

# Generated columns are always stored

## The problem

Shopware's migrations stopped at the first of their ten generated columns. Indexes on expressions are generated columns in MySQL too.

## Decision

A generated column is a column whose expression default is applied to every write. Rows hold virtual columns too.

Computing a virtual column when it is read would save its space, and make adding it instant. But every reader of stored rows would then need bound expressions:
index builds on the leaves, restores, the repair after a forced recovery, materialized views, and the binary log, whose row images include virtual columns. With stored values none of them
changed. An online `ALTER TABLE` already had hidden columns that all writers compute, and uses them for new, changed and dropped generated columns. The
cost is a pass over the rows where MySQL needs none.

An `UPDATE` computes only the columns that depend on its assignments. So a generated column does not move other updates from the leaf to the aggregator, or disable counter updates.

## Matching expressions in queries

The plan cache replaces literals by parameters, so `j->>'$.a'` and `j->>'$.b'` share a plan, although only one of them may have an index. A guard on the
parameter would keep one plan, but could not choose a global index or a join order. So a statement whose expression equals an indexed one except for parameters is not cached. Expressions without
literals, such as `LOWER(email)`, are cached as before.

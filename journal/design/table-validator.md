# One dependency graph and one validator for published tables

## The problem

`CREATE TABLE`, `RENAME TABLE`, `ALTER TABLE` and `RESTORE` each decided what to validate. Three compared a foreign key with
its parent, in four loops, and `RESTORE` did not. `ALTER TABLE` had no record of what depends on a column, so it used two
guesses: test all checks if any column is converted, and test a kept foreign key if its collation version changes. Plain
DDL left orphans, violated checks and NULLs ([the report](../bugs/fixed/schema/alter-breaks-constraints.md)).

## The design

| Part, in `src/ddl/definitions/` | Job |
|---|---|
| `DependencyGraph` | The edges between columns and defaults, indexes, the shard key, checks, and foreign keys in both directions |
| `ListDefects` | Every violated rule of one definition. It reads no rows |
| `Publication` | The catalog as a job will leave it. `ChangeBuilder::FinishJob` validates it for every job |
| `PlanRevalidation` | The tests of rows that follow from the dependents of converted columns |

A job fails only for a defect that the previous version of the table lacks. Refusing every defect was simpler, but a
restored or old table with two defects could then not be repaired one statement at a time, and would block the changes of
its parent. `RESTORE` accepts all defects and reports them, because a refusal would lose the rows.

## A converted column of a foreign key

| Option | Result |
|---|---|
| Refuse every conversion, as MySQL does | Refuses `VARCHAR` to `CHAR` also when no value changes, which worked before |
| Look up the parent of each child | Exact, but a change of the parent reads all child tables, with one round trip for each row |
| Require `old <=> new` for each row of the altered table | One pass over one table. Concurrent writers enforce it as an ordinary write-only check |

We use the third if one side is converted. It refuses only statements that MySQL refuses too. If both sides are converted,
which needs a table that references itself, the values may change together, and unchanged values may stop being equal under
a new collation. There we use the second. It is skipped if equal values are identical and get the same type, so widening
the integer keys of a tree costs no extra pass.

## A column that changes in place

The first idea was to run the existing check task. That tests nothing: the job's definition still has the old type, and so
have the concurrent writers. Only a hidden second column has the new type before the publication. So a column is converted
if a check or a new default reads it and an expression can tell the two types apart. A wider integer or string cannot be
told apart, and stays a change of the catalog alone.

## A restored key whose parent does not match

A stored "not validated" flag was the first plan. It misses a parent or a child that is created while the restore runs,
because the restored tables are hidden until the end, and it misses the keys that earlier releases have restored. It also
needs a rule for clearing it. So `Catalog::FindParent` derives the state: a mismatched parent counts as missing, as after
`foreign_key_checks = 0`. All releases had the same rule for matching, so no existing valid key is affected.

## Duplicates in a backup

| Option | Result |
|---|---|
| Restore the key as a plain index | The table silently accepts more duplicates |
| Move the extra rows to another table | Somebody must choose among them, and their children become orphans |
| Build unique indexes after the rows | Every restore pays for a backfill through the master |
| Let the merge skip duplicates | Both copies must skip alike, in a layer that knows no indexes |
| Repeat the job without the violated index | A healthy restore pays nothing. A damaged one loads the files once more for each violated key |

We chose the last. The table then has the state that the repair after `FORCE` uses: it can be read, and refuses writes until
the key is dropped.

# Statistics and costs

## Problem

With guessed sizes, 15.7% of the queries of `bench/plan_quality` read over ten times the rows that MySQL 8.4 reads. Scans could change
their index [at run time](index-choice.md), but a join could change neither its order nor its method. One cached plan served all values,
planning may not need the master, and a statement that is routed by its key must not get slower.

## Options

The design is that of commit f09a982, whose journal has its earlier measurements.

| Question | Option | Verdict |
|---|---|---|
| Storage | In the catalog | Not built. Each refresh would be a consensus round, and would empty all plan caches |
| | In each aggregator's memory | Chosen. There is no stored format |
| First use | Plan with guesses, and sample in the background | That of f09a982. A report that runs once never gets statistics |
| | Wait up to 0.5 s | Chosen |
| Refresh | Count all writes | Not built. Point writes would pay, and other aggregators' writes would still be missing |
| | By age, and by this aggregator's writes of 32 rows or more | Chosen |
| Values | One plan for average values, or for the first ones | It cannot tell a rare state from a frequent one |
| | A plan for each class of estimates | Chosen |

A locking scan of one table keeps its guessed plan, so that its locks do not change with a sample.

## Correlated subqueries

A subquery in the select list took one or two calls for each row. Rewriting it as a grouped join covers only aggregates with equalities, and
was not built. Instead, trial passes collect the lookups of any tree of calls. That also serves `LATERAL` and lookups in derived tables.

## Measurements

Queries that read over ten times MySQL's rows, with 16 partitions on four leaf threads. Statistics, batching, ranges for `IS NOT NULL` and the
earlier truncation of top-N sorts were not measured apart.

| Queries | Before | After |
|---|---|---|
| Seed 1, 600 queries | 15.7% | 8.5% |
| The same, beyond 1,000 rows | 9.2% | 3.0% |

The target of 2% is missed. The remaining queries fall into these groups, by their text:

- Contradictory conditions, for which MySQL reads nothing. f09a982 tested them before the first call; that was not ported.
- A lookup of a frequent key below a limit reads all matches. The match limit of f09a982 was not ported, nor its change from lookups to a hash table.
- Under an ordered limit, each partition reads up to its own first match. A page of 20 after a cursor row reads 205 rows for that reason.
- A join that starts with a reference table reads that table in each partition.

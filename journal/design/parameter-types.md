# The types of prepared parameters

## Problem

A parameter had the type of its value. PHP sends every number as text, and other drivers do so for
`DECIMAL` and `BIGINT`. So `balance * ?` was computed as a `DOUBLE` and stored 0.11 for 0.12, and
`LEAST(quantity + ?, ?)` compared texts and stored 100 for 11. The differential tests used only the text
protocol, where a quoted number does behave that way.

## What MySQL 8.4 does

Its answer to `COM_STMT_PREPARE` has the derived type of each marker, and `Com_stmt_reprepare` shows when a
value does not fit. Those two gave the rules for every function; `sql_prepare.cc` and `item_func.cc` explained
them. Probing corrected these guesses:

- A value that does not fit changes the types of *all* parameters, also in `INSERT ... VALUES (?)`.
- `'-1'` does not fit an integer, so `stock + ?` is then a `DECIMAL(65,30)`.
- `UNION` and `IN (SELECT ...)` give no context.
- Text that is no number is not converted. The first version cast it to the derived type, and
  `CASE ... THEN id ... THEN name ELSE ? END` returned `0` for `'ab'`. Such a value now only decides types.

## Options

| Option | Cost | |
|---|---|---|
| A cast around each marker in the plan | Runs on the leaf, and cannot change the types when a value does not fit | Rejected |
| Keep the types in each prepared statement, and check the values on every execution | A loop on the hot path, and state to renew after DDL | Rejected |
| Let the plan cache say whether the kinds of the values need a conversion | Nothing if they do not; else a second lookup | Chosen |

None was timed. The cache key already had the kind of each value. For kinds that need a conversion, its entry is
the plan that describes the statement, which has the derived types. A plain `INSERT` converts nothing, or each
combination of signs and scales among its values would need a plan.

`DECIMAL(65,30)` would have padded `balance - ?` to 30 digits, which leaves the 128-bit path at 170 million and
no longer matched as an increment. Values of that scale are therefore padded only when they become text. User
variables have the same type in MySQL, and now use the same rule: `@price / 7` was 0.214286 for 0.214285714.

## Results

Differences from MySQL 8.4.2 in the five seeds of the test suite:

| Workload | 0.2.0, text | 0.2.0, prepared | Now |
|---|---|---|---|
| `expressions` | | 71 | 0 |
| `assignments` | | 3 | 0 |
| `queries`, `writes` | | 19 | 0 |
| `floats` | 79 | 70 | 0 |
| `time_zones`; a wrong row repeats in later reads | 724 | 724 | 0 |

## Values that do not suit their context

The workload `coercions` gives 30% of the operands an unrelated type. With `--prepared` and seeds 200 to 259
(18,000 statements), 53 had another value or type than in MySQL. Now 21 do, and refusals rose from 167 to 246.
The first fixes came from seeds 0 to 111, but the last ones from these seeds, so the figure is optimistic.

MySQL reinterprets the fields of a parameter instead of converting it: a `TIME` as a date is
`'0000-00-00 100:00:01'`, and `'2024-02-29 00:00:00'` as a `TIME` is 696 hours. The first version imitated
that with a zero date, which cannot hold such hours and gave NULL. These cases are now error 1235, decided when
the plan is built. Only zero dates, and text for an unsigned, `BIT` or `TIME` column, need a check in each
execution. Its cost was not measured.

Once the generator wrote `NULL` literals and any `LIMIT` type again, its new random sequence found two faults in
well-typed statements: `MAX(IF(c, ?, ?))` of `'10'` and `'9'` was 9, and `NULLIF(?, name)` lacked the column's
collation.

Wrong guesses:

- That collation is not coercible, as a parameter's usually is, but implicit. The first fix gave error 1267.
- `CASE x WHEN ?` takes its type from another `WHEN` before it takes that of `x`.
- Reading 0.5 as the zero date with half a second made `ADDTIME(0.5, ...)` NULL, since it then had a date.
- An offset in the text of `IN` or `BETWEEN` looked like a fixed rule on one row. On 500 rows, MySQL found ids 24
  to 26 with a scan and 25 and 26 with an index. The instants are 25 to 27, which is the answer here.

## What was not copied

- MySQL keeps the changed types, so an answer depends on earlier executions of the statement. Here each execution
  is like MySQL's first.
- It parses `'10:11:12'` in `HOUR(?)` as a date, and drops the offset of a `TIMESTAMP` parameter in a repeated hour.

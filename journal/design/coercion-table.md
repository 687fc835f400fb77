# One table of coercion rules, and function ids

**Problem.** MySQL converts an operand by rules that depend on the other operands, and on whether it is a column, a
literal or a parameter. Those rules had been added one bug at a time, in eleven modules, as chains of comparisons with
function names. Their order was implicit in the call graph. A misspelled name compiled and never matched, and several lists
had synonyms such as `sha` and `ceil` that could never occur.

**Options.**

| Option | Assessment |
|---|---|
| A matrix of operand types, as in PostgreSQL | Cannot express the origin of an operand: `y = 24` differs for a `YEAR` column and a computed year. Not built |
| A pass over the finished tree | The type of a call depends on its casts, and its parent needs that type when it is bound. The tree would be bound twice. Not built |
| **An ordered table, applied once to each call as it is bound** | Chosen |

**Design.** An entry of `src/expression/coercion/rules.cc` has a set of `FunctionId`, a condition and an action. The usual
action casts the arguments at some position that pass a test. The others refuse the call, replace it, or cast its result.

```cpp
{{kHex}, kAlways, Cast(kFirst, kIsTemporal, CastToText)},
```

The casts are nodes of the tree, so `EXPLAIN`, key ranges and the leaves see them. Function ids are no format: an encoded
expression still has names, so adding a function renumbers nothing that is sent.

**What is not in the table.**

- The conversion that a signature gives each argument, and the comparison type of two operands (`operands/`). A node
  derives them from its arguments. As visible casts they would hide columns from the optimizer, and `IN` would have to
  compute its left operand for each item.
- The types of parameter markers (`parameter_derivation.h`), which are inferred before any value is known.
- The checks of literals in a cached plan (`literal_checks.h`), and two rules that apply only to a term of a condition
  (`CoerceConditionTerm`).

**Check.** The differential runner compared the new code with release 0.3.0 on 40 new seeds of seven workloads: 89,320
statements, once as text and once prepared. Four differed, all by the one intended change, `NULLIF(?, decimal)` with a text
that is no number.

CPU time of a three-node cluster for one statement, in nine alternating runs on a heavily loaded machine:

| Statement | 0.3.0: best, median, worst | With the table |
|---|---|---|
| `EXPLAIN` of 50 terms with seven calls each | 1.11, 1.53, 1.86 ms | 1.06, 1.41, 1.69 ms |
| A filter of nine calls over 50,000 rows | 7.5, 10.3, 12.5 ms | 7.7, 10.8, 12.5 ms |
| A scan of those rows without a filter | 3.2, 3.5, 4.8 ms | 3.4, 3.7, 4.2 ms |

The differences are within the noise. The evaluated nodes are the same as before.

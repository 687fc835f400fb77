# The parser and the plan cache key

## Problem

A point read has about 6 us of CPU outside the kernel, for aggregator and leaf together. Parsing it
takes about 1.9 us, before binding and planning. So a repeated statement must find its plan without
a syntax tree, and no literal may become a parameter if that changes the answer or its metadata.

## Options

| Option | Outcome |
|---|---|
| Parse, then replace the literals in the tree | Exact, but pays for the parse every time |
| Replace every literal in the token stream | Wrong for `SELECT 1` (the column's name), `ORDER BY 2`, `CHAR(3)` and `ROUND(x, 2)` |
| One pass over the tokens that tracks the clause and the parentheses | Chosen |

CPU time on one core of a busy AMD EPYC, three runs each:

| Statement | Normalize | Parse |
|---|---|---|
| Point read, 36 bytes | 157 to 179 ns | 1.9 to 2.0 us |
| Conditional update, 75 bytes | 305 ns | 3.0 to 3.1 us |
| `INSERT` of 2,500 rows, 485 kB | 0.38 to 0.40 ms | 2.1 to 3.2 ms |

The normalizer does not know the grammar, so it errs on the safe side twice. It extracts arguments
only of functions on a short list, since a missed literal costs a cache entry and a wrong one costs
an answer. And the parser gets the offsets of the extracted literals: if one of them turns out not to
be an expression, as with `'a' 'b'`, the statement is parsed again without parameters and not cached.

## The parser

It is recursive descent over a vector of tokens. The first error is kept and moves the stream to its
end, so rules have no error paths. `((SELECT 1) + 2)` and `((SELECT 1) UNION ...)` are told apart by
looking past the matching parenthesis, which the tokenizer records, so nothing backtracks.

Limiting the parser's recursion is not enough: `1+1+...` is parsed by a loop, but gives a tree as deep
as it is long, and the binder recurses over that. So each node records its height, and the limit
applies to it. `AND`, `OR` and `UNION` chains are single nodes, because ORMs generate thousands of terms.

Defaults, checks and views are stored as text written from the tree, not as the client's text, whose
meaning depends on the session's `sql_mode`. The fuzzer checks that this text parses to itself. It
found no fault in 1.9 million inputs.

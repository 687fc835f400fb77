# Reading files for LOAD DATA

## Problem
With `LOCAL`, MySQL turns errors into warnings and loads what it can. A spreadsheet export then loads with a byte-order
mark in the first key, a carriage return in the last column, and zeros for what did not parse.

## Options
Copying MySQL exactly gives those silent misreads. Detecting the dialect would guess, and contradict the statement's own
clauses. We follow the clauses, tolerate only what has one meaning (a byte-order mark, CRLF, empty lines), and refuse the
rest with the line and the clause that fixes it. No CSV library has MySQL's escapes, prefixes and multi-byte terminators,
so the reader is ours. It pulls input on the statement's fiber, which avoids a resumable state machine.

## What testing found
- `01/02/27` passed strict mode as 2001-02-27, which is MySQL's reading. A field that goes directly into a date column
  must now start with a four-digit year.
- Of 69 generated variants of one CSV file (other separators, encodings, title rows, number and date spellings), one was
  misread: with a space after each comma, the text kept the space. It is now refused when the header shows it. Thirty
  were refused with a line and a cause, and the rest loaded as written.
- A file with other line ends is one long line, which `IGNORE 1 LINES` would skip without an error. The reader checks for
  that in the first line.

## Speed
With batches of 4 MiB of values as statements of one transaction, a file of 3 million rows (141 MB) took 17 s on one
aggregator thread and one pair, on a heavily loaded machine. Splitting the file was 23% of the aggregator's CPU.
[bulk-load.md](bulk-load.md) describes the path that large files take now.
A ping on the same thread waited up to 31 ms meanwhile.

A line without escape sequences that lies wholly in the buffer is now split in place, and everything else still goes
through the general parser; a test compares the two on random files. A new run of 68 variants found no misread: 31 were
refused with a line and a cause.

## Dump files
A dump is a series of INSERT statements of 1 MB. No two have the same plan cache key, so each was parsed and planned in
full: 7.6 µs of aggregator CPU per row of five columns, for 114,000 rows/s through one connection.

| Option | Verdict |
|---|---|
| Turn the literals into rows directly, as for LOAD DATA | A second set of rules for signs, `DEFAULT`, `_binary` and literal types |
| Cut the statement into cached statements of a few rows | Needs a transaction around them, and a NULL changes the key |
| Plan one row of each shape, and evaluate it with shifted parameter indexes | Chosen: each row keeps exactly the expressions that it had |

That left 1.3 µs on the aggregator and gave 423,000 rows/s (one run each on a shared machine; the leaves had also become
faster in between). The rest is the leaves' work, which the one connection waits for.

The first version gave wrong rows for `'a' 'b'`: the parser then ignores the extracted literals and plans constants. The
test against short statements found it, and such a plan is now not used for other rows.

# Values, keys and expression evaluation

## The problem

Every module of the SQL half passes values around, a scan decodes millions of them, and keys and shard
hashes are stored formats that cannot change later. A disagreement between a key's order and a
comparison gives a wrong answer only with an index, or only with several partitions.

## Decisions

**A `Value` always owns its bytes.** It has 24 bytes: strings up to 22 bytes and decimals up to 128 bits
are inline, and the rest share a reference-counted buffer. Views into the row were considered and not
built: a sort or hash table that keeps one reads freed memory, and no type prevents that. Instead a
`Value` reuses an unshared buffer, so a scan that decodes into the same slots does not allocate.

**Collation weights come from ICU one character at a time**, cached in pages of 256. `ucol_getSortKey`
compresses runs of weights, so an ASCII fast path could not produce the same bytes. The cost is that
there are no contractions. ASCII letters and digits take one key byte. A fingerprint of sampled weights
and the Unicode version is checked at start-up, because another ICU would move rows between partitions.

**PAD SPACE is encoded in the key.** Removing trailing spaces is not enough, because `'a\t'` sorts before
`'a'`. Each space carries a marker that says how the rest of the string compares with spaces.

**All integer types share one key encoding, as do all decimals**, so tables with `INT` and `BIGINT` keys
are co-located.

**Exact numbers compare with text exactly.** MySQL compares them as doubles but has special cases for
constants. One rule makes a lookup and a scan agree, and PHP sends every number as text.

**Regular expressions use ICU, not RE2.** RE2 takes linear time, but has no look-ahead or back
references, which MySQL accepts. ICU's step limit bounds the time instead. `LIKE` has a step limit too: a
1 MB text and a 100 kB pattern would take about 10^11 steps on a thread that serves other connections.

**Evaluation is a tree of virtual calls, a row at a time.** A node returns a reference, so a column or a
constant is not copied, and the first error stays in the context, so no inner call returns a `Status`.
Batches were not built. `COUNT(*)` over 10 million rows, which evaluates nothing, took 204 to 593 ns of
CPU a row, against 369 to 807 ns for three grouped dashboard queries, so the row store dominates. The
machine was oversubscribed, and these ranges were too wide to compare two versions.

## Speed

A profile of those queries showed the costs below. Each was then timed alone on 4,096 cached rows, as the
best of 400 passes. The cells are the ranges of three alternating runs, in ns a row, on the same loaded
machine.

| Step | Before | After | Change |
|---|---|---|---|
| Decode 4 of 7 columns | 30-34 | 29-31 | Inline the integer load. Within the noise. |
| Group key of a short text | 38-42 | 22-23 | Append runs of weights, not single bytes. |
| `SUM(price)` | 19-20 | 9-10 | Add to the state in place. |
| `SUM(price * quantity)` | 41-43 | 21-24 | That, and inline arithmetic for 64-bit coefficients. |
| `YEAR(created)` | 60-71 | 23 | Pass a valid date through without conversion. |
| `DATE(created)` | 68-78 | 34-36 | Skip the general date parser. |
| `note LIKE '%number 77%'` | 226-512 | 86-108 | Compare one-byte weights, and skip to the next possible start. |
| A date comparison; a text equality | 19-25; 25-30 | 19-20; 26-27 | Unchanged. |

# MySQL's collation weights

## Problem

All Unicode collations took their weights from ICU 72's root order. MySQL's three families use the
tables of Unicode 4.0, 5.2 and 9.0. Under `utf8mb4_unicode_ci` an upsert merged `sol` with `søl`, which
loses a row. The difference had been measured and documented instead of fixed.

## Options

| Option | Result |
|---|---|
| ICU tailoring rules | Not built: thousands of rules, and stored keys would still depend on ICU's version |
| Unicode's `allkeys.txt` of each version | Not built: MySQL departs from them, for example with one weight for everything above U+FFFF, and `_general_ci` has no such file |
| `WEIGHT_STRING` of every code point, stored as runs (chosen) | 15 files, 425 KB. The default collation has 9,258 runs |

We expected contractions, which a table of single characters cannot hold. Probes with Cyrillic, Thai,
Kannada and Catalan sequences showed that none of these collations has any.

MySQL's weights have 16 bits, which would double the size of most keys. A code with one byte for each
weight of an ASCII character, two for other alphabets and four for a Han character keeps keys of
ASCII text as small as before, and keeps the comparison's fast path.

## Columns of 0.2.0

Their keys and partitions depend on the old weights, so those stay, under the old stored ids, until an
[online job has converted them](../bugs/fixed/sql/legacy-collation-weights.md). That rewrites whole tables, and can fail on duplicates
that only the owner can resolve. A legacy collation shows the name of its
successor, so that dumps load anywhere and ORMs see no difference in the schema.

## What the new differential test found

It compares order, groups, `LIKE`, `LOCATE`, `UPPER` and `LOWER` on 33,000 texts. All eight collations fail
on 0.2.0. After the new weights it still found:

- `UPPER` and `LOWER` depend on the collation's Unicode version, also under `utf8mb4_bin`.
- `LOCATE` compares windows of the needle's size in bytes, and ignores a cut last character.
- MySQL cuts the result of `LOWER('Ⱥ')`, which has more bytes than its argument, to nothing. The first
  generated map therefore had U+0000 there. Twinleaf returns the letter.
- MySQL's hashed `GROUP BY` gives more groups than its sorted one under the padding Unicode collations.
  Twinleaf agrees with the sorted one.

# Batched cascades and queue claims

## Problem

A `DELETE` took at least two calls for each row and foreign key: one to flush its writes, and one to find the children. Nested cascades also
discarded the rows that the outer level had prefetched.

| Option | Verdict |
|---|---|
| Delete level by level, as sets | Not built. InnoDB acts row by row, and that order decides whether a restricting child still exists |
| Prefetch the descendants of 256 rows, then act row by row from memory | Chosen |

The prefetched children stay a superset of the real ones, because a deletion adds no child and the locks keep other transactions out. Each
child is read again from the statement's own entries before it is changed. A restricting key is probed again unless it had no child. Updates
can add children, so their cascades are not batched.

## SKIP LOCKED

Consumers locked their candidates one call at a time, so concurrent ones took turns on the same rows, and each had to read many times its limit.
A statement on one table now locks as many candidates in a call as its limit still needs, which cannot lock too many. Its first pass, which read
the whole limit in every partition, is replaced by pages of a third of the limit for each leaf thread.

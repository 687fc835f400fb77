# A joined UPDATE skipped a row that its own cascade had moved

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `SET p.sku = 'new', c.quantity = 9` left the quantity unchanged, without an error.

**Cause.** The cascade changed the child's primary key, and a row that was no longer found counted as deleted.

**Fix.** The statement records where its cascades move rows, and follows them. Its assignments run before any write.
A first fix wrote the parent last, which
could not help a child that also assigns its foreign key.

**Test.** `tests/sql/answers/foreign_key_order.test`.

# A view lacks some attributes of its columns, and an index cannot replace that of a foreign key (open)

**Found by** the author of the [fix for comments of views](../fixed/sql/view-column-lacks-comment.md).

**Symptom.** In `information_schema.COLUMNS`, a view's column lacks the default of its source, and `MIN` or `MAX` lacks the comment.
`ADD KEY fk (parent)` gets error 1061 if the foreign key `fk` has created an index of that name. MySQL replaces that index.

**Cause.** The description of a view copies only the comment of a plain column. The name of an added index is compared with all existing ones.

**Tests.** The cases `default-of-view-column`, `comment-of-view-maximum` and `index-with-name-of-foreign-key` in
`tests/differential/test_open_differences.py` are expected to fail.

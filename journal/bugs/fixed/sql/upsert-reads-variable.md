# An INSERT read user variables of another row

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `SELECT seller, @sum := SUM(amount) ... ON DUPLICATE KEY UPDATE amount = @sum` stored the last sum in each
row. `(net, gross) VALUES (@net := 100, @net * 2)` read the previous value if `gross` came first in the table.

**Cause.** All source rows are evaluated before the first write, and their values were in the table's order.

**Fix.** Each row saves the variables that the source assigns and the assignments read, and restores those that it
changed. With assignments, values are evaluated in the written order. The source still does not see what `ON DUPLICATE
KEY UPDATE` assigns.

**Test.** `tests/sql/answers/evaluation_order.test`.

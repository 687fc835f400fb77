# Finding the connection that holds a lock

A lock holder looked like any idle connection: leaves know transaction ids, and only aggregators know connections.

Sending the connection id with each write would let a leaf answer alone, but enlarges every write message, and the statement
texts are on the aggregators anyway. Instead, a session keeps a hash of its latest transaction id. A query of the lock tables
asks every leaf thread and every aggregator thread, and joins the answers on that hash. Neither design was timed.

A lock does not record when its wait began, so the tables report the start of the waiting statement. A leaf builds its report
on its own thread, so the number of listed locks is bounded. An unanswered query does not close the link to the leaf, as one
between aggregators does, because that would abort the transactions under diagnosis.

# Planned moves without errors

With 240 nodes on 8 cores, the scenario `rebalance` failed in four of four runs, with 5 to 11 errors each.

| Cause | Change |
|---|---|
| A fan-out met one move after another, and added the waits up to its timeout of 5 s. That also marked the partition as failing over | Each move has its own timeout |
| A drain rolled back whatever was open after 2 s, also transactions that it had admitted 100 ms earlier | It waits for old transactions first, doubles the time between admissions, and starts again instead of rolling back |
| A primary resumed after 1 s, and a slow master completed the hand-over later | It waits 3 s while the master answers |

The first two changes left two errors in two runs. With all three, five runs had none.

Doubling alone starved a move in 1 of 900 simulator seeds: an admitted transaction passed its hot row to a newer one, which was
held back again. An admission now lasts 40 ms. That is no guarantee, since a leaf does not know which transaction its own are waiting for.
So a move still rolls back the rest after 60 s. Holding back new transactions on all partitions would be one, but would stop unrelated writes.

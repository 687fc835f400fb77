# Which exceptions are unavoidable

Most arguments rest on one fact: a node cannot tell a failed node from one that is cut off and still serves
other clients.

| Exception | Argument |
|---|---|
| A statement waits up to 0.5 s for a silent leaf | Silence is the only evidence. Any shorter timeout also refuses statements for healthy leaves |
| A write in flight waits for the failover, or gets error 1180 | Whether it was stored is known only to its two leaves. An earlier answer would be a guess |
| A client that loses its connection does not know the outcome | The last message of any exchange can be lost |
| A scan needs every partition | Its answer depends on their rows |
| A write to a reference table needs every partition | The unreachable pair may still answer reads of its copy (promises 5 and 6), which must see the write (promise 3) |
| An unknown name gives error 1213 without a master | Without a majority of the voters, that majority may have created the table elsewhere. The statement fails either way |
| `AUTO_INCREMENT` without a unique key needs every allocator or a majority of the voters | See below |
| A failover needs a majority of the voters | Otherwise both sides of a split could promote (promise 4) |

## AUTO_INCREMENT

Let side A have an aggregator and some pairs, and side B a majority of the voters and the other pairs. By promise 5,
B generates values. If A acknowledged an explicit value, B could not learn of it, and could generate the same or a
lower one. If A generated values, it could not learn of B's explicit ones. Without a unique key nothing detects that,
so one side must refuse, and only the minority can know that it is that side.

An explicit value is written through the master. That needs nothing more, because an aggregator that reaches a majority
of the voters becomes the master, and the statement waits 3 s for that. It differs only if an operator has turned elections off.
A counter that the voters store themselves would cover that case. It was not built: it needs its own
transfer at each change of the voters, and its own rules for old disks.

## Avoidable at a price

| Exception | What would avoid it |
|---|---|
| `AUTO_INCREMENT` stops if the pairs of all eight allocators are lost | An allocator on every pair, which each explicit value would have to visit |
| Rows stay locked if a pair and the committing aggregator are both lost | A decision on a third set of nodes, which costs every commit another round |
| An aggregator with an empty disk needs a master | Waiting out the lease at every failover, and an operator whenever only one leaf of a pair returns. Both shortcuts need the list of all aggregators |
| A pair that is lost during the switch of a primary key blocks that table | [Locking both keys](table-locks.md#a-lock-that-is-lost-during-the-switch) |

# Stored programs

Of 18 surveyed applications, two could not be installed without procedures or functions, and HammerDB's default TPC-C needs five.
Procedures also serve the main job, because a checkout in one `CALL` holds its locks for no client round trip. The design had to
serve procedures, functions and later triggers, without a second planner or write path. Only the chosen options were built; the
others were rejected on paper.

## Where the body runs

| Option | Verdict |
|---|---|
| On the leaf, for a call that stays in one partition | Saves a round trip for each statement, but needs the parser and the planner on leaves, and a checkout spans partitions anyway |
| On the aggregator, substituting values into the text | Parses each statement again, and loses the declared types: a `DATE` would become a string |
| On the aggregator, with variables as typed parameters | Chosen |

The parser resolves variables, cursors, conditions and labels to indexes (`sql/ast_program.h`). A variable becomes a parameter node that
carries its declared type, so the binder needed one function, and the optimizer none. Each statement gets only the variables that it
reads, because parameters travel to the leaves with each call. Its key in the plan cache is a number that the parser assigns, so two
versions of a routine never share a plan. The catalog stores the text, and each SQL thread caches the parsed form.

Conditions and assignments are plans without tables, and go through the same `ExecutePlan()` as any statement. `IF` and `CASE` become one
form: an expression that gives the index of a branch. Only literals, variables and markers skip the planner, because a `CALL` from a
client would otherwise plan its arguments each time.

## The interpreter

It walks the tree. Flat instructions, as in MySQL, would use no stack, but need a jump optimizer and a run-time stack of handlers.
In a tree, the handlers of a step are a linked list on the stack, and an `EXIT` handler is a `LEAVE`. The stack is the price: the planner
relies on a whole fiber stack for its deepest expression. A limit on stack use would make the depth of recursion depend on the
compiler. So a call that finds 64 KiB in use continues on a new fiber, and the limit is a count: 256 calls.

Each step tests the time slice. A routine that has run for 2 ms continues in the scheduler's class of long queries, unless it may hold locks.

## Error 1213

In MySQL, this error is rare enough that handlers such as `CONTINUE HANDLER FOR SQLEXCEPTION` are common. Here each failover raises it in many
sessions. After it, autocommit would commit the remaining writes of the transaction one by one.

| Option | Verdict |
|---|---|
| No handler can catch it | Safe, but breaks retry loops inside procedures, and the usual `ROLLBACK; RESIGNAL` |
| Repeat the `CALL` | It may have sent rows, changed variables or committed |
| Refuse writes and commits until `ROLLBACK` or `START TRANSACTION` | Chosen |

The refusal outlasts the call if a transaction was lost and the client is not told. It ends with the call if the client gets the error,
or else an autocommit client's retry of a procedure with `RESIGNAL` would fail for ever. `TransactionControl` counts commits that may have
changed something. If that count has risen, the call's error becomes 50001, which no retry loop knows.

## Functions

A function runs in the middle of another statement, but a `DataSession` has one statement at a time.

| Option | Verdict |
|---|---|
| Inline the body as an expression | Covers only `RETURN expression` |
| A second `DataSession` | Sees neither the transaction's writes nor its snapshot, and waits for its locks |
| Send the nested calls through the caller's `CallChannel` | Chosen |

A nested statement never begins or ends a statement of the `DataSession`. It rolls back to a savepoint if it fails, and leaves every reason
for a restart to the outermost statement, which already undoes variables and writes before it runs again. `CREATE` derives whether a body names or
writes tables, and the binder follows the calls. A function without tables so leaves its statement a single round trip, and only one that writes
makes it open a transaction. The declared `READS SQL DATA` is not trusted, since MySQL does not check it. Triggers can use the same nesting.

Writes are batched, so a function would not see the earlier rows of its own statement, as it does in MySQL. Such a read is refused.

## Privileges and formats

Release 0.4.1 recognizes an administrator by exactly the bits that it knows. Adding the three routine bits to stored accounts would have
needed a migration at `FINALIZE UPGRADE`, and another for restored accounts. Instead a grant of all table privileges stores them inverted,
so `ALL PRIVILEGES` keeps its stored form and includes them.

A view's version is checked on a leaf by each statement. For routines that would add a round trip to each `CALL`. So a change waits for
all aggregators, as a change of an account does, and warns of those that do not answer.

## What the differential test corrected

Of two handlers for classes that both match, such as `NOT FOUND` and `SQLWARNING` for an empty `SELECT ... INTO`, the first declared wins.
The first version ranked the classes.

The function of Icinga DB found what the generated programs could not, since they have only numeric variables. A parameter ranks like a
literal among collations, so a string variable is wrapped in a cast, which ranks like a column. The first version left out `ENUM` and `SET`,
and their comparison with a literal of another collation got error 1267.

## Measurements

One aggregator thread and one pair ran on 8 cores that builds also used, with the logs on a shared disk. Each figure has three alternating runs.

| Work | Result |
|---|---|
| A `WHILE` loop with two assignments, 300,000 times | 0.73 to 0.75 s, or 0.8 µs for each expression |
| `SUM(f(id))` over 38,400 rows, with `RETURN n + 1` | 115 to 122 ms, or 3.1 µs for each call; `SUM(id + 1)` takes 2 to 3 ms on the leaves |
| A checkout of one hot product from `mysqlslap`, 1 connection | 494 to 608/s as six statements; 262, 757 and 774/s as one `CALL` |
| The same with 16 connections | 607 to 749/s as six statements; 684 to 777/s as one `CALL` |

The checkout figures vary too much to show a gain, and the client was on loopback, where a round trip costs little. They need a quiet machine.

## Open

- A function that reads tables and is not `DETERMINISTIC` makes its statement pin a snapshot of all partitions.
- Functions are not evaluated on leaves, and their lookups are not batched.
- An embedded statement cannot be sent together with the following `COMMIT`.

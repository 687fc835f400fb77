# Connections and their stacks exceeded the memory limit

**Found by** the independent model-run test of connectors, and the [audit of aborts](../../../design/abort-audit.md).

**Symptom.** 10,000 waiting TLS connections took 365 of 256 MiB. 1,000 statements with 190 nested parentheses took 372
MiB, and kept it. 10,000 incomplete logins took 254 of 128 MiB.

**Cause.** Nothing counted a connection (2 to 3 KiB), its TLS state (20 KiB) or its stack (11 KiB). A pooled stack kept
every page that the parser had touched.

**Fix.** Connections get error 1040 beyond the budget, and statements 1213 beyond the reserve. Queueing them was
rejected: the running ones may all wait for the lock of a queued one. A stack that has reached 64 KiB is trimmed and
counted when its fiber waits or ends, which costs a comparison of one page at each switch. A login message counts from 2
KiB.

An independent model-run test of the fix showed that 5,500 lock waiters got the holder's `COMMIT` refused. So `COMMIT`,
`ROLLBACK`, `KILL` and `SHOW` are exempt, as are the holders of user locks.

Short reads and writes were still refused. Whether a statement is short shows only while it runs, so 128 per thread now run
beyond the limit, and get error 1213 as soon as they would wait. Because they end soon, others can queue for their turn
without a stack. If clients that read no results hold all 128, a queued statement is refused after 1 to 2 s.

**Not counted:** 16 KiB of an incomplete message of a client that has logged in, and the ordinary stacks of a leaf.

**Test.** `test_short_statements_are_admitted_beside_waiting_ones`,
`test_tls_connections_keep_to_the_memory_limit`, `test_waiting_statements_keep_to_the_limit` and
`test_incomplete_logins_keep_to_the_limit`.

# Client sessions

## Problem
An aggregator holds hundreds to thousands of mostly idle connections per thread, and a cached point read may cost only a
few microseconds of our own code. Statements wait for leaves, locks and slow clients in the middle of their work.

## Design
A connection owns no stack. Each command borrows a pooled fiber, so login, `LOAD DATA` and backpressure are sequential
code. A thread per connection and a fiber per connection were rejected without a trial: both keep touched stack pages for
idle clients. Timeouts are counted by one sweep per second and thread, not by a timer per command. Column definitions are
encoded once per plan, and rows are written straight into the stream's buffer.

## Measurements
One aggregator thread, 16 sysbench connections, three runs, on a 32-core EPYC machine with a load average near 30. The
figures are the aggregator's CPU in µs per operation; MySQL 9.6 ran alternately, and its figure includes the row access.

| Operation | User | System | MySQL user | MySQL system |
|---|---|---|---|---|
| Point select as text | 3.4-5.9 | 19-29 | | |
| Prepared point select | 4.4-4.9 | 17-25 | | |
| Prepare, execute, close | 5.7-8.2 | 37-59 | 41-46 | 29-33 |
| Connect, log in, quit (4 clients) | 13-18 | 88-93 | 145-153 | 163-203 |

A cached `SELECT 1`, which has the whole session path but no leaf, took 1.5 µs of user time. 10,000 connections that had
each run one query added 1.8 KiB of resident memory each, without the kernel's socket memory. The profile of user time is
flat (normalizing and lexing together are 1.2% of the process), and the kernel has 83%, so further gains are in system
calls, not here. Text and prepared statements cost the same within the noise.

## Decisions that followed from review
- Prepared statements first kept their syntax trees, about 150 bytes per token, so one connection could pin gigabytes
  within the limits. They now keep the text, shared per thread, and are parsed again on a plan cache miss.
- Only rows waited for a slow client. A client that pipelined commands and read nothing grew the output without bound.
  Every exchange now ends by waiting for output space.
- An oversized message is discarded to its end before error 1153 is sent, because clients read nothing until they have
  written everything; closing early shows them a reset instead of the cause.
- An unknown collation in the handshake was read as UTF-8. For GBK and similar sets that breaks escaping, so it is refused.
- A connection id holds the aggregator's ordinal, which the master assigns. A hash of the node id in the 9 spare bits
  would collide in most clusters of 40 aggregators.
- The server assumed that views run with the reader's privileges and the planner assumed the definer's, so `CREATE VIEW`
  could read any table. Creating a view now needs `SELECT` on its tables.

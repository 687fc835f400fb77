# A burst of TLS logins stalled the connected clients

**Symptom.** An aggregator died, and its 10,000 TLS clients logged in to two others. Clients that were already connected there
waited for over 10 s and got error 1213, which blamed healthy leaves.

**Cause.** A handshake with an RSA key takes about a millisecond, and ran as soon as its input arrived. Commands and the
replies of leaves waited behind thousands of handshakes in epoll's list of ready sockets.

**Fix.** Handshake steps run in an `io::TimeSlicedQueue`. A slice lasts as long as the loop's other work did, from 0.5 to 10 ms,
so neither side starves. Two options were rejected on paper: `compute` threads have a low priority and would starve logins
under load, and a limit on concurrent logins lets silent clients block all others.

The first version had one FIFO queue for all steps. No handshake finished before all had started, so logins reached
`connect_timeout` and came back. Now started handshakes go first, greetings go last, and the timeout does not run while
handshakes are queued.

One run each, with RSA-2048 and one SQL thread for each aggregator. The 32 cores were shared with other work.

| Version | Load average | Longest statement of a connected client | Its errors | Logins within 45 s |
|---|---|---|---|---|
| Before | 80 to 100 | 23 s | 1213 | 1 |
| One FIFO queue | 80 to 100 | 0.91 s | None | 8 |
| Final | 80 to 100 | 0.41 s | None | 4,409 |
| Final | About 50 | 0.08 s | None | 10,000, in 19 s |

**Limit.** In the third run, many logins still timed out. The likely cause is that the client processes were starved and took
over 10 s to answer, but that was not measured.

**Test.** `TlsStreamTest.BurstOfHandshakesSharesTheLoopWithOtherWork`.

# The host's environment

Figures are single runs on a shared machine.

## Name resolution

Each connection attempt looked its name up on the 16 workers that also write votes. When a dead leaf's name
took 1 s to fail, the attempts of all threads filled them, and the failover took 16 s.

| Option | Verdict |
|---|---|
| c-ares | Not built. It bypasses `nsswitch.conf`, and needs its own integration with each loop |
| Separate threads only | Not enough. The dead name would fill those, and delay other names |
| One look-up per name, and a cache that serves stale entries while it refreshes | Chosen |

A stale address is harmless, since the handshake checks the node id. It also lets observers find the closed
port at once: the failover now takes 0.06 to 0.26 s with look-ups of 0, 1 and 10 s. Nodes that never had to
resolve the name see silence instead, which gave 0.6 s.

Addresses are tried 100 ms apart, and earlier attempts continue. A timeout per attempt would have
abandoned a slow but correct first address.

## Vanished clients

Keep-alive probes do not run while output is unacknowledged, so such a client kept its locks for 939 s.
`TCP_USER_TIMEOUT` is the usual answer, but it also ends a connection whose peer only keeps its window
closed, such as a dump piped into a slow program. Instead, each loop reads `TCP_INFO` every 3 s for the
streams that have sent output and had no input since the last check. The locks are now free after 30.1 s.

## File descriptors

Clients at the limit made the next write of the map fail, which ends the process. Capping `max_connections`
gives clients a proper error, but leaves the node port and the HTTP port. So no socket may take the highest
descriptors; the kernel assigns the lowest free one, so that needs no counter. The HTTP library accepts by
itself, and got a bounded queue.

## Without io_uring

Docker's default profile refuses io_uring. Each loop then gets one thread for its durable writes, because
the shared workers can all be busy with cache misses. Its cost was not measured. `epoll_pwait2` and direct
I/O have no substitute here: a node checks both before it creates its identity.

## Stopping an aggregator

It exited once it had handed over the master role. In one run of the fault checker, that broke an open
transaction and left five writes with an unknown outcome.

Closing each connection the moment that it is idle is not enough: a client that sends a write just then
loses its connection, and cannot know that the write did not run. So a busy client gets error 1053 for its
next command, and only a connection that has been idle for a second is closed unasked. The same run now has
no unknown outcome. The delay for load balancers applies only if one has ever asked for readiness, so that a
local restart does not wait for nobody.

# Cluster versions

## Problem

The preamble of a connection and the header of a program had to equal the receiver's constants, and the first start of a release
rewrote the identity file. So every upgrade stopped all nodes, and none could be rolled back. About 18 format constants were
independent, and plan fragments had a positional encoding that could not gain a field.

## Design

One cluster version in the map selects all formats, and an operator raises it. [Versions](../../docs/internals/versions.md)
describes the result. These were the choices; none was measured, because the only cost on the data path is one atomic load and a
comparison for each send call.

| Question | Chosen | Rejected |
|---|---|---|
| What selects a message's format? | The node's active version | A version negotiated for each link. A log record is written once and reaches the partner, the witnesses and later any spare, so a link's version says too little |
| When is a version active? | Once the identity file has it | When the map arrives. The map is saved up to a second later, so after a power loss the old release would open a directory with newer files |
| How does a fragment gain a field? | The header has the lowest version that expresses the plan | Encoding at the active version: every plan cache would need invalidation, and the version would have to reach each operator. Protobuf: an old leaf would ignore an unknown field, and so return a wrong answer instead of an error |
| May a node be down at the finalization? | No | Trusting its last release. It may have been stopped for a rollback, and its directory would miss a version that the next release requires |
| What does an incompatible node do? | It exits, if a node that it has dialed has the newer version | Only logging, which leaves an aggregator that accepts clients and reaches no leaf. Exiting on any hello, which would let one stray connection stop a node |

Two details were not in the first design.

- A dialer sends messages right after its own hello, before it knows the peer's range. If it activates a version in between, an
  old peer would get the new format. So a link assumes the lowest version that it has offered until the peer's hello arrives, and
  a send at a higher active version closes it.
- A new data directory first got its release's lowest version at once. `ReleaseThatSkipsAVersionIsRefused` then showed a node
  that was active at version 6 in a cluster of version 5: a refused start with a later release had marked its directory. A
  directory now gets its version when the node joins.

## Not yet tested

There is only one cluster version, so the simulator's later release is the same code with a wider range. No test runs two builds
whose formats really differ.

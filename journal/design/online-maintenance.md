# Rotating the cluster secret, and testing upgrades

## The secret

The secret is both the pre-shared TLS key between nodes and the key of the stored password verifiers. Changing it stopped all
nodes, and then refused every login without TLS. These options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| The master distributes a new secret | Whoever has the old secret learns the new one, and it would be stored in the cluster map |
| Several secrets in one file, one on each line | Existing secrets can span lines, as the output of `openssl rand -base64 64` does |
| An option that names a second file | Adding the option takes a restart of each node |
| A file with the suffix `.secondary`, read on SIGHUP | Chosen |

A TLS client offers one key, and names it by its hash. So all nodes must accept the new secret before any offers it, which gives
the order of the [steps](../../docs/operations/security.md#rotating-credentials). Verifiers are encrypted again by a statement,
because no aggregator knows when all others have the new secret. A reload closes no link, because a link failure aborts the
transactions that use the link.

## A second release for tests

The simulator's later release has the same formats, so it cannot notice a node that uses a format too early. A second full build
would double the build time, and a patch of the sources would break with each edit near it. `twinleaf-next` instead compiles
three files again with renamed functions, and inverts the bytes of every message and control file once its version is active.
It does not change the formats of the log, the rows or the catalog.

# Nodes crashed under ThreadSanitizer when they freed a map

**Found by** the cluster test under ThreadSanitizer.

**Symptom.** A node crashed in the destructor of a cluster map. Other builds were not affected.

**Cause.** [Versions that share partitions](../../open/stalls-on-240-nodes.md) were kept in a protobuf arena. The library's
cleanup of map fields assumes another layout than the headers have under ThreadSanitizer.

**Fix.** A map owns its state without an arena, and its destructor releases the shared partitions.

**Test.** That cluster test, in `make sanitize`.

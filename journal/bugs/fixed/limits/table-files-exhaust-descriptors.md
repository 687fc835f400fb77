# Table files took the descriptors that the log needs

**Found by** an independent model-run test of the storage on a leaf.

**Symptom.** With an `RLIMIT_NOFILE` of 256 and 8 threads, both leaves exited during a load: `cannot sync .../log: Too many
open files`. A leaf with that many table files could not start again.

**Cause.** Table files kept half of the limit, whatever else the leaf needed. Such a leaf has 97 other descriptors when it is
idle. Spill files could take the last descriptors too.

**Fix.** Both engines share `TryKeepTableDescriptor`. It leaves a reserve that follows the leaf's threads and the nodes in the
map, and keeps no descriptor of the highest quarter. The reserve is set before the first table opens, because a rule that
looks only at the descriptors in use fails at a restart, where the tables open before the links. Spill files leave the same
descriptors free as sockets do.

**Cost.** Under a low limit, more reads open their file on a worker thread: all of them at 256 descriptors and 8 threads.
Open tables keep their descriptors when the cluster grows, until a compaction or a restart replaces them.

**Test.** `test_table_files_leave_descriptors_for_the_logs`.

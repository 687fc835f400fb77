#ifndef TWINLEAF_IO_LINUX_TABLE_DESCRIPTORS_H_
#define TWINLEAF_IO_LINUX_TABLE_DESCRIPTORS_H_

#include <cstddef>

// The share of RLIMIT_NOFILE that the table files of both storage engines keep open. A table file
// without a descriptor is opened for each read. All functions are thread-safe.
namespace twinleaf::io {

// Table files leave `count` descriptors, and at least half of the limit, to everything else. Files
// that are open already keep theirs.
void ReserveNonTableDescriptors(size_t count);

// Returns whether a table file may keep `descriptor`, and counts it if so. A file's second
// descriptor only saves CPU time, so it gets only the first half of the share.
bool TryKeepTableDescriptor(int descriptor, bool is_second = false);
void ReleaseTableDescriptors(size_t count);

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_TABLE_DESCRIPTORS_H_

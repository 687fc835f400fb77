#ifndef TWINLEAF_REPLICATION_WITNESS_WITNESS_OPTIONS_H_
#define TWINLEAF_REPLICATION_WITNESS_WITNESS_OPTIONS_H_

#include <cstdint>
#include <functional>

namespace twinleaf::replication {

inline constexpr uint64_t kDefaultWitnessLogLimit = uint64_t{16} << 30;

// The space that a node gives to the records of other leaves' partitions.
struct WitnessOptions {
  // Beyond this many bytes of records, the node stores only log positions.
  uint64_t log_limit = kDefaultWitnessLogLimit;
  // Journal segments start small and double up to this size. The records of about two segments are
  // in memory.
  uint64_t max_segment_size = uint64_t{16} << 20;
  // Returns the free bytes of the node's disk. Records take at most a quarter of the space that
  // would be free without them.
  std::function<uint64_t()> get_free_disk_size = [] { return UINT64_MAX; };
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_WITNESS_OPTIONS_H_

#ifndef TWINLEAF_STORAGE_LSM_STORED_SEGMENT_H_
#define TWINLEAF_STORAGE_LSM_STORED_SEGMENT_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/lsm/table_format.h"

namespace twinleaf::storage {

// The sizes of the three parts of a segment, with their trailers.
struct SegmentSizes {
  uint64_t GetTotalSize() const { return uint64_t{data_size} + index_size + filter_size; }

  uint32_t data_size = 0;
  uint32_t index_size = 0;
  uint32_t filter_size = 0;
};

// The blocks of one segment, whose checksums have been verified. It borrows their bytes.
struct VerifiedSegment {
  SegmentSizes sizes;
  std::vector<HashedBlock> blocks;  // The data blocks, then the index and the filter.
  std::string first_key;
  std::string last_key;
};

// `bytes` has the total size of `sizes`, and was read from `address`. Returns nothing if a block is
// damaged or the index is malformed. Decompresses only the first and the last data block.
std::optional<VerifiedSegment> VerifySegment(BlockAddress address, const SegmentSizes& sizes,
                                             std::string_view bytes);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_STORED_SEGMENT_H_

#ifndef TWINLEAF_ARCHIVE_BASE_COPY_VERIFIER_H_
#define TWINLEAF_ARCHIVE_BASE_COPY_VERIFIER_H_

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "archive/base_copy.h"
#include "archive/lost_objects.h"

namespace twinleaf::archive {

// Finds the latest base copies that the storage has deleted or damaged. It changes no file, so a
// wrong result costs only another copy. Each call reads a limited amount. Needs a fiber.
class BaseCopyVerifier {
 public:
  // Lists the copies of the ascending `partitions`, and reads them from where the previous call has
  // stopped. Logs each loss once, and returns whether it has found a new one.
  StatusOr<bool> VerifyNextBlocks(const ArchiveFiles& files, uint64_t cluster_id,
                                  std::span<const PartitionId> partitions,
                                  ObjectVerifier::Limits limits);

  // Returns the lost copies that no later one has replaced yet.
  std::vector<BaseCopy> ListLostCopies() const;

 private:
  struct LatestCopy {
    BaseCopy copy;
    uint64_t offset = 0;        // Of the next block to verify.
    int failed_read_count = 0;  // Consecutive ones at `offset`, while the storage was listed.
    // Until its first successful read. If no copy can be read, renewing each would never end.
    bool follows_unreadable_copy = false;
    bool is_lost = false;
  };

  uint64_t archive_id_ = 0;
  std::map<PartitionId, LatestCopy> latest_copies_;
  PartitionId next_partition_ = 0;
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_BASE_COPY_VERIFIER_H_

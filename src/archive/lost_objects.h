#ifndef TWINLEAF_ARCHIVE_LOST_OBJECTS_H_
#define TWINLEAF_ARCHIVE_LOST_OBJECTS_H_

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "archive/archive_files.h"

// A lost object is one that the storage has deleted or damaged.
namespace twinleaf::archive {

// Removes the records of the objects between `previous` and `next` from `runs`. Both are indexes of
// the runs' stream, and `previous` is empty if the stream has no earlier readable object.
void ExcludeLostRecords(const ObjectIndex& previous, const ObjectIndex& next,
                        std::vector<Run>& runs);

// Reads stored objects again, and marks the lost ones, so that inventories list them as gaps. Each
// call reads a limited amount. Needs a fiber.
class ObjectVerifier {
 public:
  struct Limits {
    size_t object_count = 0;
    uint64_t byte_count = 0;
  };

  // Reads `streams` from their ends backwards, and continues where the previous call has stopped.
  // Returns whether it has marked an object.
  StatusOr<bool> VerifyNextObjects(const ArchiveFiles& files, std::span<const std::string> streams,
                                   Limits limits);

 private:
  std::string stream_;
  uint64_t next_timestamp_ = 0;  // Of an object of `stream_`, or zero once that is verified.
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_LOST_OBJECTS_H_

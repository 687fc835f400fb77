#ifndef TWINLEAF_ARCHIVE_BASE_COPY_H_
#define TWINLEAF_ARCHIVE_BASE_COPY_H_

#include <absl/functional/function_ref.h>

#include <compare>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "archive/inventory.h"
#include "archive/location.h"
#include "archive/log_object.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "storage/row_store.h"

// A base copy is a file with all keys of one partition at one log position. With the later log, it
// replaces the disks of a lost pair. The functions with a Location need a fiber.
namespace twinleaf::archive {

// The name of its file has these fields.
struct BaseCopy {
  auto operator<=>(const BaseCopy&) const = default;

  PartitionId partition = 0;
  uint64_t timeline = 0;
  LogPosition position;
  uint64_t wall_time = 0;  // Of the snapshot, in microseconds since 1970.
};

// Returns a timestamp below that of every object with a record after `copy`.
uint64_t GetReplayStart(const BaseCopy& copy);
// Returns the range that continues `copy`. See Inventory::FindContinuation().
const LogRange* FindContinuation(const Inventory& inventory, const BaseCopy& copy);

// Returns the complete copies of each partition that has one, the latest first.
StatusOr<std::map<PartitionId, std::vector<BaseCopy>>> ListAllBaseCopies(const Location& location);
// Returns the latest complete copy of each partition that has one.
StatusOr<std::map<PartitionId, BaseCopy>> ListBaseCopies(const Location& location);

// Writes the present state of the partition in `store`, which is at `copy.position`, and then
// deletes the partition's earlier copies but the previous one of its timeline. A standby needs that
// one until a recovery point follows `copy`. `pace` gets the size of each block; it may wait or
// fail.
Status WriteBaseCopy(const Location& location, const BaseCopy& copy, storage::RowStore& store,
                     absl::FunctionRef<Status(size_t)> pace);

// Deletes the copies of the partition of `copy` that precede it.
Status DeleteEarlierCopies(const Location& location, const BaseCopy& copy);

// Checks the blocks of `copy` from `offset` on, until it has read `max_size` bytes, and returns
// their size. Advances `offset`, or clears it at the end of the copy. Fails like VerifyBlock(). It
// blocks, so it belongs in a task of `location`.
StatusOr<uint64_t> VerifyBaseCopy(const Location& location, const BaseCopy& copy, uint64_t max_size,
                                  uint64_t& offset);

// Reads the blocks of a base copy. Returns errors::kCorruption if the file is damaged or
// incomplete.
class BaseCopyReader {
 public:
  // `location` must outlive the reader.
  static StatusOr<BaseCopyReader> Open(const Location& location, const BaseCopy& copy);

  const storage::Metadata& metadata() const { return metadata_; }

  // Returns the next rows as a write batch, which is empty at the end.
  StatusOr<std::string> ReadRows(const ReadLimit& limit = {});

  // Of the next block. Another reader of the same copy can continue there.
  uint64_t offset() const { return offset_; }
  void set_offset(uint64_t offset) { offset_ = offset; }

 private:
  BaseCopyReader(const Location& location, std::string name)
      : location_(&location), name_(std::move(name)) {}

  const Location* location_;
  std::string name_;
  std::unique_ptr<io::File> file_;
  uint64_t offset_ = 0;
  storage::Metadata metadata_;
};

// Passes the rows of `copy` to `loader`, and returns its metadata.
StatusOr<storage::Metadata> ReadBaseCopy(const Location& location, const BaseCopy& copy,
                                         storage::PartitionLoader& loader);

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_BASE_COPY_H_

#ifndef TWINLEAF_ARCHIVE_ARCHIVE_FILES_H_
#define TWINLEAF_ARCHIVE_ARCHIVE_FILES_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "archive/inventory.h"
#include "archive/location.h"
#include "archive/log_object.h"
#include "base/status.h"
#include "base/time.h"

namespace twinleaf::archive {

// The files of one activation of the log archive. Other activations can share the location.
class ArchiveFiles {
 public:
  // Uses only the location and the id of `settings`. It performs no I/O.
  static StatusOr<ArchiveFiles> Locate(const io::Environment& environment,
                                       const StorageOptions& options, const Settings& settings);

  const Location& location() const { return location_; }
  std::string MakeStreamName(uint64_t random_id) const;

  // These suspend the fiber.

  // Marks the location as the archive of `cluster_id`. Fails if it has any other use.
  Status Initialize(uint64_t cluster_id) const;
  // Fails unless this node sees that mark, and so shares its storage with the node that made it.
  Status CheckOwner(uint64_t cluster_id) const;
  // Reads the last object of each stream.
  StatusOr<Inventory> ReadInventory() const;
  // Deletes the unpinned objects and recovery points below `expiry_timestamp`, also those of other
  // activations.
  Status DeleteExpiredObjects(uint64_t expiry_timestamp, WallTime now) const;
  // Pins the files from `timestamp` on, until `end_time`.
  Status WritePin(uint64_t timestamp, WallTime end_time) const;

  // These block, so they belong in a task of the location.

  Status WriteObject(std::string_view stream, uint64_t timestamp, std::string_view object) const;
  StatusOr<LogObject> ReadObject(io::Disk& disk, std::string_view stream, uint64_t timestamp,
                                 std::optional<PartitionId> partition) const;
  // Returns the ascending timestamps of the objects from `first` to `last`, inclusive.
  StatusOr<std::vector<uint64_t>> ListObjects(std::string_view stream, uint64_t first,
                                              uint64_t last) const;

  Status WriteRecoveryPoint(const RecoveryPoint& point) const;
  StatusOr<RecoveryPoint> ReadRecoveryPoint(io::Disk& disk, uint64_t timestamp) const;
  // Returns the highest timestamp of a point that is at most `max_timestamp`, or zero.
  StatusOr<uint64_t> FindLastRecoveryPoint(uint64_t max_timestamp) const;

 private:
  ArchiveFiles(Location location, uint64_t archive_id)
      : location_(std::move(location)), archive_id_(archive_id) {}

  StatusOr<std::vector<std::string>> ListStreams(std::string_view prefix) const;
  // Deletes the pins that have ended, and returns the lowest timestamp of the others.
  StatusOr<uint64_t> FindPinnedTimestamp(io::Disk& disk, WallTime now) const;
  // Returns the entries of a directory whose names are numbers.
  StatusOr<std::vector<uint64_t>> ListNumbers(std::string_view directory) const;
  // Returns the first or the last object's timestamp, or zero if `periods` have no object.
  StatusOr<uint64_t> FindOutermostObject(std::string_view stream, std::vector<uint64_t> periods,
                                         bool is_last) const;
  StatusOr<std::vector<Run>> ReadRuns(io::Disk& disk, const std::string& stream) const;

  Location location_;
  uint64_t archive_id_;
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_ARCHIVE_FILES_H_

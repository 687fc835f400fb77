#ifndef TWINLEAF_ARCHIVE_ARCHIVE_FILES_H_
#define TWINLEAF_ARCHIVE_ARCHIVE_FILES_H_

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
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

// Returns whether `status`, from reading an object, says that the object is absent or damaged.
bool IsLostObjectError(const Status& status);

// The files of one activation of the log archive. Other activations can share the location.
class ArchiveFiles {
 public:
  // Uses only the location and the id of `settings`. It performs no I/O.
  static StatusOr<ArchiveFiles> Locate(const io::Environment& environment,
                                       const StorageOptions& options, const Settings& settings);

  const Location& location() const { return location_; }
  uint64_t archive_id() const { return archive_id_; }
  std::string MakeStreamName(uint64_t random_id) const;
  Status MakeAbandonedError() const;

  // These suspend the fiber.

  // Marks the location as the archive of `cluster_id`. Fails if it has any other use.
  Status Initialize(uint64_t cluster_id) const;
  // Fails unless this node sees that mark, and so shares its storage with the node that made it.
  Status CheckOwner(uint64_t cluster_id) const;
  // Ends the archive for good, because the cluster's history no longer continues it. Both functions
  // above then fail with MakeAbandonedError(), while restores and standbys still read the files.
  Status Abandon() const;
  // Reads the last object of each stream, and counts the streams in `progress` unless it is null.
  StatusOr<Inventory> ReadInventory(std::atomic<size_t>* progress = nullptr) const;
  // The same for only `streams` and those that the hints of `partitions` name, so its duration does
  // not depend on the size of the archive. The result can lack runs.
  StatusOr<Inventory> ReadHintedInventory(std::span<const PartitionId> partitions,
                                          std::vector<std::string> streams = {}) const;
  // Returns the sorted names of this activation's streams.
  StatusOr<std::vector<std::string>> ListOwnStreams() const;
  // Deletes the objects and recovery points below `expiry_timestamp`, also those of other
  // activations. It keeps those that a pin needs at `now`, the log above `replay_start`, and with
  // `keeps_last_point` the last point below `expiry_timestamp` and its base.
  Status DeleteExpiredObjects(uint64_t cluster_id, uint64_t expiry_timestamp, uint64_t replay_start,
                              WallTime now, bool keeps_last_point) const;
  // Records that this activation has ended, and where the log continues, if it does.
  Status WriteEndMark(std::string_view next_location) const;
  // Returns that location, or nothing if the activation has no such mark.
  StatusOr<std::optional<std::string>> ReadEndMark() const;
  // Pins the files from `timestamp` on, until `end_time`.
  Status WritePin(uint64_t timestamp, WallTime end_time) const;

  // These block, so they belong in a task of the location.

  // Fails unless the object is stored beside the mark of `cluster_id`. The directory of a file
  // system that is not mounted accepts files too.
  Status WriteObject(uint64_t cluster_id, std::string_view stream, uint64_t timestamp,
                     std::string_view object) const;
  StatusOr<LogObject> ReadObject(io::Disk& disk, std::string_view stream, uint64_t timestamp,
                                 std::optional<PartitionId> partition,
                                 size_t max_size = SIZE_MAX) const;
  // Reads the whole object, and returns its index.
  StatusOr<ObjectIndex> VerifyObject(io::Disk& disk, std::string_view stream,
                                     uint64_t timestamp) const;
  // Makes inventories omit the object's records for as long as it is unreadable. Returns false if
  // it is marked already, or can have expired.
  StatusOr<bool> MarkLostObject(std::string_view stream, uint64_t timestamp) const;
  // Returns the ascending timestamps of the objects from `first` to `last`, inclusive.
  StatusOr<std::vector<uint64_t>> ListObjects(std::string_view stream, uint64_t first,
                                              uint64_t last) const;
  // Returns the timestamp of the first object that has not expired, or zero.
  StatusOr<uint64_t> FindFirstObject(std::string_view stream) const;
  // Returns the highest timestamp of an object that is at most `max_timestamp`, or zero.
  StatusOr<uint64_t> FindLastObject(std::string_view stream, uint64_t max_timestamp) const;

  // A hint says that a stream has records of a partition. Losing one costs only time.
  Status WriteHint(PartitionId partition, std::string_view stream) const;
  StatusOr<std::vector<std::string>> ListHints(PartitionId partition) const;
  void DeleteHint(PartitionId partition, std::string_view stream) const;

  Status WriteRecoveryPoint(const RecoveryPoint& point) const;
  StatusOr<RecoveryPoint> ReadRecoveryPoint(io::Disk& disk, uint64_t timestamp) const;
  // Returns the highest timestamp of a point that is at most `max_timestamp`, or zero.
  StatusOr<uint64_t> FindLastRecoveryPoint(uint64_t max_timestamp) const;

 private:
  ArchiveFiles(Location location, uint64_t archive_id)
      : location_(std::move(location)), archive_id_(archive_id) {}

  // Returns whether `name` is that of a stream of this activation.
  bool IsOwnStream(std::string_view name) const;
  // Of all activations.
  StatusOr<std::vector<std::string>> ListStreams() const;
  StatusOr<Inventory> ReadStreams(std::span<const std::string> streams,
                                  std::atomic<size_t>* progress) const;
  Status ReadOwnerMark(uint64_t cluster_id) const;
  Status WriteOwnerMark(std::string_view owner) const;
  Status DeleteObjects(io::Disk& disk, const std::string& stream, uint64_t end_timestamp) const;
  // Deletes the pins that have ended, and returns the lowest timestamp of the others.
  StatusOr<uint64_t> FindPinnedTimestamp(io::Disk& disk, WallTime now) const;
  // Returns whether DeleteExpiredObjects() can have deleted an object with `timestamp`.
  StatusOr<bool> CanHaveExpired(uint64_t timestamp) const;
  // Returns the entries of a directory whose names are numbers.
  StatusOr<std::vector<uint64_t>> ListNumbers(std::string_view directory) const;
  // These return the timestamp of an object in the ascending `periods`, or zero if there is none.
  StatusOr<uint64_t> FindFirstObject(std::string_view stream, std::span<const uint64_t> periods,
                                     uint64_t min_timestamp = 0) const;
  StatusOr<uint64_t> FindLastObject(std::string_view stream, std::span<const uint64_t> periods,
                                    uint64_t max_timestamp = UINT64_MAX) const;
  // Returns the index of the nearest readable object before or after `timestamp`, or an empty one.
  // It reads the sections only of the objects in `marked_timestamps`.
  enum class Direction : uint8_t { kBackward, kForward };
  StatusOr<ObjectIndex> ReadAdjacentIndex(io::Disk& disk, std::string_view stream,
                                          std::span<const uint64_t> periods,
                                          std::span<const uint64_t> marked_timestamps,
                                          uint64_t timestamp, Direction direction) const;
  StatusOr<std::vector<Run>> ReadRuns(io::Disk& disk, const std::string& stream) const;

  Location location_;
  uint64_t archive_id_;
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_ARCHIVE_FILES_H_

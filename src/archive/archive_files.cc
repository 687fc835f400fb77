#include "archive/archive_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <iterator>
#include <memory>
#include <ranges>

#include "archive/lost_objects.h"
#include "archive/settings.h"
#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf::archive {
namespace {

constexpr uint32_t kFormatVersion = GetConstantFormatVersion<StoredFormat::kLogArchive>();
constexpr std::string_view kOwnerFileName = "archive";
// Replaces the cluster's id in that file. Release 0.4.0 takes it as the id of another cluster.
constexpr std::string_view kAbandonedOwner = "abandoned";
constexpr std::string_view kStreamPrefix = "log-";
// Its files are named like the objects of a stream.
constexpr std::string_view kPointDirectory = "points";
constexpr std::string_view kPinDirectory = "pins";
constexpr std::string_view kHintDirectory = "hints";
// Of the empty files in a stream's directory that name its lost objects.
constexpr std::string_view kLostMarkPrefix = "lost-";
// The objects of one period share a directory, which one S3 request can usually list.
constexpr uint64_t kPeriodLength = CountMicroseconds(std::chrono::minutes(10));

std::string GetPeriodPath(std::string_view stream, uint64_t period) {
  return fmt::format("{}/{}", stream, period);
}

std::string GetObjectPath(std::string_view stream, uint64_t timestamp) {
  return fmt::format("{}/{}", GetPeriodPath(stream, timestamp / kPeriodLength), timestamp);
}

std::string GetLostMarkPath(std::string_view stream, uint64_t timestamp) {
  return fmt::format("{}/{}{}", stream, kLostMarkPrefix, timestamp);
}

std::string GetEndMarkPath(uint64_t archive_id) { return fmt::format("end-{:016x}", archive_id); }

std::string GetHintPath(PartitionId partition, std::string_view stream) {
  return fmt::format("{}/{}/{}", kHintDirectory, partition, stream);
}

bool IsStreamName(std::string_view name) {
  const auto is_id = [](const std::string& field) {
    return field.size() == 2 * sizeof(uint64_t) && std::ranges::all_of(field, absl::ascii_isxdigit);
  };
  const std::vector<std::string> fields = absl::StrSplit(std::string(name), '-');
  return name.starts_with(kStreamPrefix) && fields.size() == 3 && is_id(fields[1]) &&
         is_id(fields[2]);
}

// Also accepts the name of a partial file.
std::optional<uint64_t> ParseNumber(const std::string& name) {
  uint64_t number = 0;
  if (!absl::SimpleAtoi(name.substr(0, name.rfind(".partial")), &number)) return std::nullopt;
  return number;
}

// Returns the ascending numbers of those `names` that consist of `prefix` and a number.
std::vector<uint64_t> ParseNumbers(std::span<const std::string> names,
                                   std::string_view prefix = {}) {
  std::vector<uint64_t> numbers;
  for (const std::string& name : names) {
    uint64_t number = 0;
    if (name.starts_with(prefix) && absl::SimpleAtoi(name.substr(prefix.size()), &number)) {
      numbers.push_back(number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

Status DescribeObjectError(const Location& location, std::string_view path, const Status& status) {
  return MakeError(GetErrorCode(status), "Log archive '{}' has an unreadable object {}: {}",
                   location.name(), path, GetMessage(status));
}

Status CheckTimestamp(const ObjectIndex& index, uint64_t expected_timestamp) {
  if (index.timestamp() == expected_timestamp) return OkStatus();
  return MakeError(errors::kCorruption, "its timestamp is {}", index.timestamp());
}

}  // namespace

// No checksum covers a block's format version, so damage can look like another format.
bool IsLostObjectError(const Status& status) {
  return HasErrorCode(status, errors::kFileNotFound) || HasErrorCode(status, errors::kCorruption) ||
         HasErrorCode(status, errors::kUnsupported);
}

StatusOr<ArchiveFiles> ArchiveFiles::Locate(const io::Environment& environment,
                                            const StorageOptions& options,
                                            const Settings& settings) {
  TL_ASSIGN_OR_RETURN(Location location,
                      Location::Resolve(environment, options, settings.location()));
  return ArchiveFiles(std::move(location), settings.id());
}

bool ArchiveFiles::IsOwnStream(std::string_view name) const {
  return IsStreamName(name) &&
         name.starts_with(fmt::format("{}{:016x}-", kStreamPrefix, archive_id_));
}

std::string ArchiveFiles::MakeStreamName(uint64_t random_id) const {
  return fmt::format("{}{:016x}-{:016x}", kStreamPrefix, archive_id_, random_id);
}

Status ArchiveFiles::Initialize(uint64_t cluster_id) const {
  TL_RETURN_IF_ERROR(location_.RunOnWorker([&](io::Disk& disk) -> Status {
    TL_ASSIGN_OR_RETURN(const std::vector<std::string> names, location_.ListDirectory(""));
    if (std::ranges::count(names, kOwnerFileName) != 0) return OkStatus();
    const std::string reservation = fmt::format("reserved-{}", cluster_id);
    const auto check_is_empty = [&](const std::vector<std::string>& entries) {
      if (std::ranges::count(entries, reservation) == std::ssize(entries)) return OkStatus();
      return MakeError(errors::kFileExists, "'{}' is neither empty nor a log archive",
                       location_.name());
    };
    TL_RETURN_IF_ERROR(check_is_empty(names));
    // Of two clusters that have both found the location empty, at least one sees the other's file.
    TL_RETURN_IF_ERROR(disk.CreateDirectories(location_.GetPath()));
    TL_RETURN_IF_ERROR(location_.WriteFile(reservation, ""));
    const StatusOr<std::vector<std::string>> later_names = location_.ListDirectory("");
    Status status = later_names.ok() ? check_is_empty(*later_names) : later_names.status();
    if (status.ok()) status = WriteOwnerMark(std::to_string(cluster_id));
    disk.RemoveFile(location_.GetPath(reservation)).IgnoreError();
    return status;
  }));
  return CheckOwner(cluster_id);
}

Status ArchiveFiles::Abandon() const {
  TL_RETURN_IF_ERROR(WriteEndMark(""));
  return location_.RunOnWorker([&](io::Disk&) { return WriteOwnerMark(kAbandonedOwner); });
}

Status ArchiveFiles::MakeAbandonedError() const {
  return MakeError(errors::kFileExists,
                   "Log archive '{}' has ended, because it has writes that its cluster has lost, "
                   "as after a return to older disks. Set log_archive to a new location, and make "
                   "new backups",
                   location_.name());
}

Status ArchiveFiles::WriteOwnerMark(std::string_view owner) const {
  return io::WriteCheckedFile(location_.GetDisk(), location_.GetPath(kOwnerFileName),
                              kFormatVersion, owner);
}

Status ArchiveFiles::CheckOwner(uint64_t cluster_id) const {
  return location_.RunOnWorker([&](io::Disk&) { return ReadOwnerMark(cluster_id); });
}

Status ArchiveFiles::ReadOwnerMark(uint64_t cluster_id) const {
  TL_ASSIGN_OR_RETURN(
      const std::string owner,
      io::ReadCheckedFile(location_.GetDisk(), location_.GetPath(kOwnerFileName), kFormatVersion));
  if (owner == std::to_string(cluster_id)) return OkStatus();
  if (owner == kAbandonedOwner) return MakeAbandonedError();
  return MakeError(errors::kFileExists, "'{}' is the log archive of another cluster",
                   location_.name());
}

StatusOr<Inventory> ArchiveFiles::ReadInventory(std::atomic<size_t>* progress) const {
  TL_ASSIGN_OR_RETURN(const std::vector<std::string> streams, ListOwnStreams());
  return ReadStreams(streams, progress);
}

StatusOr<std::vector<std::string>> ArchiveFiles::ListOwnStreams() const {
  TL_ASSIGN_OR_RETURN(std::vector<std::string> streams, ListStreams());
  std::erase_if(streams, [this](const std::string& name) { return !IsOwnStream(name); });
  std::ranges::sort(streams);
  return streams;
}

StatusOr<Inventory> ArchiveFiles::ReadHintedInventory(std::span<const PartitionId> partitions,
                                                      std::vector<std::string> streams) const {
  std::vector<std::vector<std::string>> hints(partitions.size());
  TL_RETURN_IF_ERROR(location_.RunOnWorkers(partitions.size(), [&](io::Disk&, size_t i) -> Status {
    TL_ASSIGN_OR_RETURN(hints[i], ListHints(partitions[i]));
    return OkStatus();
  }));
  for (const std::vector<std::string>& names : hints) {
    std::ranges::copy_if(names, std::back_inserter(streams),
                         [this](const std::string& name) { return IsOwnStream(name); });
  }
  std::ranges::sort(streams);
  streams.erase(std::unique(streams.begin(), streams.end()), streams.end());
  return ReadStreams(streams, nullptr);
}

StatusOr<Inventory> ArchiveFiles::ReadStreams(std::span<const std::string> streams,
                                              std::atomic<size_t>* progress) const {
  std::vector<std::vector<Run>> runs_by_stream(streams.size());
  TL_RETURN_IF_ERROR(
      location_.RunOnWorkers(streams.size(), [&](io::Disk& disk, size_t i) -> Status {
        TL_ASSIGN_OR_RETURN(runs_by_stream[i], ReadRuns(disk, streams[i]));
        if (progress != nullptr) ++*progress;
        return OkStatus();
      }));
  std::vector<Run> runs;
  for (auto& stream_runs : runs_by_stream) std::ranges::move(stream_runs, std::back_inserter(runs));
  return Inventory(std::move(runs));
}

StatusOr<ObjectIndex> ArchiveFiles::ReadAdjacentIndex(io::Disk& disk, std::string_view stream,
                                                      std::span<const uint64_t> periods,
                                                      std::span<const uint64_t> marked_timestamps,
                                                      uint64_t timestamp,
                                                      Direction direction) const {
  while (true) {
    TL_ASSIGN_OR_RETURN(timestamp, direction == Direction::kForward
                                       ? FindFirstObject(stream, periods, timestamp + 1)
                                       : FindLastObject(stream, periods, timestamp - 1));
    if (timestamp == 0) return ObjectIndex();
    if (std::ranges::binary_search(marked_timestamps, timestamp)) {
      StatusOr<ObjectIndex> index = VerifyObject(disk, stream, timestamp);
      if (!IsLostObjectError(index.status())) return index;
    } else {
      StatusOr<LogObject> object = ReadObject(disk, stream, timestamp, std::nullopt);
      if (object.ok()) return std::move(object->index);
      if (!IsLostObjectError(object.status())) return object.status();
    }
  }
}

StatusOr<std::vector<Run>> ArchiveFiles::ReadRuns(io::Disk& disk, const std::string& stream) const {
  TL_ASSIGN_OR_RETURN(const std::vector<std::string> names, location_.ListDirectory(stream));
  const std::vector<uint64_t> periods = ParseNumbers(names);
  const std::vector<uint64_t> marked_timestamps = ParseNumbers(names, kLostMarkPrefix);
  const auto read_index = [&](uint64_t timestamp, Direction direction) {
    return ReadAdjacentIndex(disk, stream, periods, marked_timestamps, timestamp, direction);
  };
  TL_ASSIGN_OR_RETURN(const uint64_t first, FindFirstObject(stream, periods));
  // The records of a damaged last object count as missing, so only their readers see a gap.
  TL_ASSIGN_OR_RETURN(const ObjectIndex last, read_index(UINT64_MAX, Direction::kBackward));
  std::vector<Run> runs;
  for (Run run : last.runs()) {
    if (run.last_object_timestamp() < first) continue;
    run.set_stream(stream);
    run.set_has_expired_records(run.first_object_timestamp() < first);
    if (run.has_expired_records()) run.set_start_timestamp(std::max(run.start_timestamp(), first));
    runs.push_back(std::move(run));
  }
  uint64_t min_timestamp = 0;
  for (const uint64_t timestamp : marked_timestamps) {
    if (timestamp < min_timestamp || timestamp >= last.timestamp()) continue;
    // The storage can have been unmounted, or an operator can have restored the object.
    Status status = VerifyObject(disk, stream, timestamp).status();
    if (status.ok()) continue;
    if (!IsLostObjectError(status)) return status;
    TL_ASSIGN_OR_RETURN(const ObjectIndex previous, read_index(timestamp, Direction::kBackward));
    TL_ASSIGN_OR_RETURN(const ObjectIndex next, read_index(timestamp, Direction::kForward));
    if (next.timestamp() == 0) return status;
    ExcludeLostRecords(previous, next, runs);
    min_timestamp = next.timestamp();
  }
  return runs;
}

Status ArchiveFiles::WriteEndMark(std::string_view next_location) const {
  return location_.RunOnWorker([&](io::Disk&) {
    return location_.WriteFile(GetEndMarkPath(archive_id_), EncodeBlock(next_location));
  });
}

StatusOr<std::optional<std::string>> ArchiveFiles::ReadEndMark() const {
  std::optional<std::string> next_location;
  TL_RETURN_IF_ERROR(location_.RunOnWorker([&](io::Disk& disk) -> Status {
    const auto file = disk.OpenFile(location_.GetPath(GetEndMarkPath(archive_id_)),
                                    io::Disk::OpenMode::kExisting);
    if (HasErrorCode(file.status(), errors::kFileNotFound)) return OkStatus();
    TL_RETURN_IF_ERROR(file.status());
    uint64_t offset = 0;
    TL_ASSIGN_OR_RETURN(next_location, ReadBlock(**file, offset));
    return OkStatus();
  }));
  return next_location;
}

Status ArchiveFiles::WritePin(uint64_t timestamp, WallTime end_time) const {
  return location_.RunOnWorker([&](io::Disk&) {
    return location_.WriteFile(
        fmt::format("{}/{}-{}", kPinDirectory, timestamp, CountMicroseconds(end_time)), "\n");
  });
}

StatusOr<uint64_t> ArchiveFiles::FindPinnedTimestamp(io::Disk& disk, WallTime now) const {
  TL_ASSIGN_OR_RETURN(const std::vector<std::string> names, location_.ListDirectory(kPinDirectory));
  uint64_t lowest_timestamp = UINT64_MAX;
  for (const std::string& name : names) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(name, '-');
    const std::optional<uint64_t> timestamp = ParseNumber(fields.first);
    const std::optional<uint64_t> end_time = ParseNumber(fields.second);
    if (!timestamp || !end_time) continue;
    if (*end_time > CountMicroseconds(now)) {
      lowest_timestamp = std::min(lowest_timestamp, *timestamp);
    } else {
      TL_RETURN_IF_ERROR(disk.RemoveFile(location_.GetPath(kPinDirectory) + '/' + name));
    }
  }
  return lowest_timestamp;
}

Status ArchiveFiles::DeleteExpiredObjects(uint64_t cluster_id, uint64_t expiry_timestamp,
                                          uint64_t replay_start, WallTime now,
                                          bool keeps_last_point) const {
  TL_RETURN_IF_ERROR(location_.RunOnWorker([&](io::Disk& disk) -> Status {
    TL_ASSIGN_OR_RETURN(const uint64_t pinned_timestamp, FindPinnedTimestamp(disk, now));
    expiry_timestamp = std::min(expiry_timestamp, pinned_timestamp);
    // A standby of an unavailable source stays at its last point, which needs its base.
    TL_ASSIGN_OR_RETURN(const uint64_t last_point, FindLastRecoveryPoint(expiry_timestamp));
    if (keeps_last_point && last_point != 0) {
      const StatusOr<RecoveryPoint> point = ReadRecoveryPoint(disk, last_point);
      if (!point.ok() && !IsLostObjectError(point.status())) return point.status();
      const uint64_t base_timestamp = point.ok() ? point->base_timestamp() : 0;
      expiry_timestamp = base_timestamp != 0 ? base_timestamp : last_point;
    }
    // Storage that is not mounted lists neither pins nor base copies.
    TL_RETURN_IF_ERROR(ReadOwnerMark(cluster_id));
    return DeleteObjects(disk, std::string(kPointDirectory), expiry_timestamp);
  }));
  TL_ASSIGN_OR_RETURN(const std::vector<std::string> streams, ListStreams());
  return location_.RunOnWorkers(streams.size(), [&](io::Disk& disk, size_t i) {
    return DeleteObjects(disk, streams[i], std::min(expiry_timestamp, replay_start));
  });
}

Status ArchiveFiles::DeleteObjects(io::Disk& disk, const std::string& stream,
                                   uint64_t end_timestamp) const {
  TL_ASSIGN_OR_RETURN(const std::vector<std::string> entries, location_.ListDirectory(stream));
  const std::vector<uint64_t> periods = ParseNumbers(entries);
  if (periods.empty() || periods.front() > end_timestamp / kPeriodLength) return OkStatus();
  TL_ASSIGN_OR_RETURN(const uint64_t last, FindLastObject(stream, periods));
  if (last >= end_timestamp) {
    // Only an earlier object shows an inventory that the log is complete from `end_timestamp` on.
    TL_ASSIGN_OR_RETURN(end_timestamp, FindLastObject(stream, periods, end_timestamp));
  }
  for (const uint64_t timestamp : ParseNumbers(entries, kLostMarkPrefix)) {
    if (timestamp >= end_timestamp) break;
    TL_RETURN_IF_ERROR(disk.RemoveFile(location_.GetPath(GetLostMarkPath(stream, timestamp))));
  }
  for (const uint64_t period : periods) {
    if (period > end_timestamp / kPeriodLength) return OkStatus();
    const std::string directory = GetPeriodPath(stream, period);
    TL_ASSIGN_OR_RETURN(std::vector<std::string> names, location_.ListDirectory(directory));
    std::ranges::sort(names, {}, ParseNumber);
    // A backup can be stored below the archive, and none of its files is named like an object.
    for (const std::string& name : names) {
      const std::optional<uint64_t> timestamp = ParseNumber(name);
      if (!timestamp || *timestamp >= end_timestamp) continue;
      TL_RETURN_IF_ERROR(disk.RemoveFile(location_.GetPath(directory) + '/' + name));
    }
    if (period == end_timestamp / kPeriodLength) return OkStatus();
    disk.RemoveFile(location_.GetPath(directory)).IgnoreError();
  }
  disk.RemoveFile(location_.GetPath(stream)).IgnoreError();
  return OkStatus();
}

Status ArchiveFiles::WriteObject(uint64_t cluster_id, std::string_view stream, uint64_t timestamp,
                                 std::string_view object) const {
  // The first check only avoids stray files below a mount point.
  if (!location_.is_s3()) TL_RETURN_IF_ERROR(ReadOwnerMark(cluster_id));
  TL_RETURN_IF_ERROR(location_.WriteFile(GetObjectPath(stream, timestamp), object));
  return ReadOwnerMark(cluster_id);
}

Status ArchiveFiles::WriteHint(PartitionId partition, std::string_view stream) const {
  return location_.WriteFile(GetHintPath(partition, stream), "\n");
}

StatusOr<std::vector<std::string>> ArchiveFiles::ListHints(PartitionId partition) const {
  TL_ASSIGN_OR_RETURN(std::vector<std::string> names,
                      location_.ListDirectory(fmt::format("{}/{}", kHintDirectory, partition)));
  std::erase_if(names, [](const std::string& name) { return !IsStreamName(name); });
  return names;
}

void ArchiveFiles::DeleteHint(PartitionId partition, std::string_view stream) const {
  location_.GetDisk().RemoveFile(location_.GetPath(GetHintPath(partition, stream))).IgnoreError();
}

StatusOr<LogObject> ArchiveFiles::ReadObject(io::Disk& disk, std::string_view stream,
                                             uint64_t timestamp,
                                             std::optional<PartitionId> partition,
                                             size_t max_size) const {
  const std::string path = GetObjectPath(stream, timestamp);
  const auto file = disk.OpenFile(location_.GetPath(path), io::Disk::OpenMode::kExisting);
  StatusOr<LogObject> object =
      file.ok() ? ReadLogObject(**file, partition, max_size) : file.status();
  const Status status = object.ok() ? CheckTimestamp(object->index, timestamp) : object.status();
  if (status.ok()) return object;
  return DescribeObjectError(location_, path, status);
}

StatusOr<ObjectIndex> ArchiveFiles::VerifyObject(io::Disk& disk, std::string_view stream,
                                                 uint64_t timestamp) const {
  const std::string path = GetObjectPath(stream, timestamp);
  const auto file = disk.OpenFile(location_.GetPath(path), io::Disk::OpenMode::kExisting);
  StatusOr<ObjectIndex> index = file.ok() ? VerifyLogObject(**file) : file.status();
  const Status status = index.ok() ? CheckTimestamp(*index, timestamp) : index.status();
  if (status.ok()) return index;
  return DescribeObjectError(location_, path, status);
}

// DeleteExpiredObjects() deletes the recovery points first, and keeps at most one at or below its
// limit. Unlike the present expiry period, they also show what a shorter one has deleted earlier.
StatusOr<bool> ArchiveFiles::CanHaveExpired(uint64_t timestamp) const {
  TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> periods, ListNumbers(kPointDirectory));
  TL_ASSIGN_OR_RETURN(const uint64_t first, FindFirstObject(kPointDirectory, periods));
  TL_ASSIGN_OR_RETURN(const uint64_t second, FindFirstObject(kPointDirectory, periods, first + 1));
  return second == 0 || timestamp < second;
}

StatusOr<bool> ArchiveFiles::MarkLostObject(std::string_view stream, uint64_t timestamp) const {
  TL_ASSIGN_OR_RETURN(const std::vector<std::string> names, location_.ListDirectory(stream));
  TL_ASSIGN_OR_RETURN(const uint64_t first, FindFirstObject(stream, ParseNumbers(names)));
  // Storage that is not mounted has no first object.
  if (first == 0 || std::ranges::binary_search(ParseNumbers(names, kLostMarkPrefix), timestamp)) {
    return false;
  }
  if (timestamp < first) {
    TL_ASSIGN_OR_RETURN(const bool can_have_expired, CanHaveExpired(timestamp));
    if (can_have_expired) return false;
  }
  TL_RETURN_IF_ERROR(location_.WriteFile(GetLostMarkPath(stream, timestamp), "\n"));
  return true;
}

StatusOr<std::vector<uint64_t>> ArchiveFiles::ListObjects(std::string_view stream, uint64_t first,
                                                          uint64_t last) const {
  TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> periods, ListNumbers(stream));
  std::vector<uint64_t> result;
  for (const uint64_t period : periods) {
    if (period < first / kPeriodLength || period > last / kPeriodLength) continue;
    TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> timestamps,
                        ListNumbers(GetPeriodPath(stream, period)));
    std::ranges::copy_if(timestamps, std::back_inserter(result), [&](uint64_t timestamp) {
      return timestamp >= first && timestamp <= last;
    });
  }
  return result;
}

Status ArchiveFiles::WriteRecoveryPoint(const RecoveryPoint& point) const {
  return WriteObject(point.cluster_id(), kPointDirectory, point.timestamp(),
                     EncodeBlock(point.SerializeAsString()));
}

StatusOr<RecoveryPoint> ArchiveFiles::ReadRecoveryPoint(io::Disk& disk, uint64_t timestamp) const {
  const std::string path = GetObjectPath(kPointDirectory, timestamp);
  const auto file = disk.OpenFile(location_.GetPath(path), io::Disk::OpenMode::kExisting);
  uint64_t offset = 0;
  StatusOr<std::string> bytes = file.ok() ? ReadBlock(**file, offset) : file.status();
  RecoveryPoint point;
  if (bytes.ok() && (!point.ParseFromString(*bytes) || point.timestamp() != timestamp)) {
    bytes = MakeError(errors::kCorruption, "it is malformed");
  }
  if (bytes.ok()) return point;
  return MakeError(GetErrorCode(bytes.status()), "Log archive '{}' has an unreadable file {}: {}",
                   location_.name(), path, GetMessage(bytes.status()));
}

StatusOr<uint64_t> ArchiveFiles::FindLastRecoveryPoint(uint64_t max_timestamp) const {
  return FindLastObject(kPointDirectory, max_timestamp);
}

StatusOr<std::vector<std::string>> ArchiveFiles::ListStreams() const {
  std::vector<std::string> names;
  TL_RETURN_IF_ERROR(location_.RunOnWorker([&](io::Disk&) -> Status {
    TL_ASSIGN_OR_RETURN(names, location_.ListDirectory(""));
    return OkStatus();
  }));
  std::erase_if(names, [](const std::string& name) { return !IsStreamName(name); });
  return names;
}

StatusOr<std::vector<uint64_t>> ArchiveFiles::ListNumbers(std::string_view directory) const {
  TL_ASSIGN_OR_RETURN(const std::vector<std::string> names, location_.ListDirectory(directory));
  return ParseNumbers(names);
}

StatusOr<uint64_t> ArchiveFiles::FindFirstObject(std::string_view stream) const {
  TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> periods, ListNumbers(stream));
  return FindFirstObject(stream, periods);
}

StatusOr<uint64_t> ArchiveFiles::FindFirstObject(std::string_view stream,
                                                 std::span<const uint64_t> periods,
                                                 uint64_t min_timestamp) const {
  for (const uint64_t period : periods) {
    if (period < min_timestamp / kPeriodLength) continue;
    TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> timestamps,
                        ListNumbers(GetPeriodPath(stream, period)));
    const auto first = std::ranges::lower_bound(timestamps, min_timestamp);
    if (first != timestamps.end()) return *first;
  }
  return 0;
}

StatusOr<uint64_t> ArchiveFiles::FindLastObject(std::string_view stream,
                                                uint64_t max_timestamp) const {
  TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> periods, ListNumbers(stream));
  return FindLastObject(stream, periods, max_timestamp);
}

StatusOr<uint64_t> ArchiveFiles::FindLastObject(std::string_view stream,
                                                std::span<const uint64_t> periods,
                                                uint64_t max_timestamp) const {
  for (const uint64_t period : std::views::reverse(periods)) {
    if (period > max_timestamp / kPeriodLength) continue;
    TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> timestamps,
                        ListNumbers(GetPeriodPath(stream, period)));
    const auto later = std::ranges::upper_bound(timestamps, max_timestamp);
    if (later != timestamps.begin()) return *std::prev(later);
  }
  return 0;
}

}  // namespace twinleaf::archive

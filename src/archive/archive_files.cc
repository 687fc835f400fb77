#include "archive/archive_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <iterator>
#include <memory>
#include <ranges>

#include "archive/settings.h"
#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf::archive {
namespace {

constexpr uint32_t kFormatVersion = GetConstantFormatVersion<StoredFormat::kLogArchive>();
constexpr std::string_view kOwnerFileName = "archive";
constexpr std::string_view kStreamPrefix = "log-";
// Its files are named like the objects of a stream.
constexpr std::string_view kPointDirectory = "points";
constexpr std::string_view kPinDirectory = "pins";
constexpr std::string_view kHintDirectory = "hints";
// The objects of one period share a directory, which one S3 request can usually list.
constexpr uint64_t kPeriodLength = CountMicroseconds(std::chrono::minutes(10));

std::string GetPeriodPath(std::string_view stream, uint64_t period) {
  return fmt::format("{}/{}", stream, period);
}

std::string GetObjectPath(std::string_view stream, uint64_t timestamp) {
  return fmt::format("{}/{}", GetPeriodPath(stream, timestamp / kPeriodLength), timestamp);
}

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

}  // namespace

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
    if (!names.empty()) {
      return MakeError(errors::kFileExists, "'{}' is neither empty nor a log archive",
                       location_.name());
    }
    TL_RETURN_IF_ERROR(disk.CreateDirectories(location_.GetPath()));
    return io::WriteCheckedFile(disk, location_.GetPath(kOwnerFileName), kFormatVersion,
                                std::to_string(cluster_id));
  }));
  return CheckOwner(cluster_id);
}

Status ArchiveFiles::CheckOwner(uint64_t cluster_id) const {
  return location_.RunOnWorker([&](io::Disk&) { return ReadOwnerMark(cluster_id); });
}

Status ArchiveFiles::ReadOwnerMark(uint64_t cluster_id) const {
  TL_ASSIGN_OR_RETURN(
      const std::string owner,
      io::ReadCheckedFile(location_.GetDisk(), location_.GetPath(kOwnerFileName), kFormatVersion));
  if (owner == std::to_string(cluster_id)) return OkStatus();
  return MakeError(errors::kFileExists, "'{}' is the log archive of another cluster",
                   location_.name());
}

StatusOr<Inventory> ArchiveFiles::ReadInventory(std::atomic<size_t>* progress) const {
  TL_ASSIGN_OR_RETURN(std::vector<std::string> streams, ListStreams());
  std::erase_if(streams, [this](const std::string& name) { return !IsOwnStream(name); });
  return ReadStreams(streams, progress);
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

StatusOr<std::vector<Run>> ArchiveFiles::ReadRuns(io::Disk& disk, const std::string& stream) const {
  TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> periods, ListNumbers(stream));
  TL_ASSIGN_OR_RETURN(const uint64_t first, FindFirstObject(stream, periods));
  std::vector<Run> runs;
  StatusOr<LogObject> object;
  // The records of a damaged last object count as missing, so only their readers see a gap.
  for (uint64_t last = 0; last == 0 || HasErrorCode(object.status(), errors::kCorruption);) {
    TL_ASSIGN_OR_RETURN(last, FindLastObject(stream, periods, last == 0 ? UINT64_MAX : last - 1));
    if (last == 0) return runs;
    object = ReadObject(disk, stream, last, std::nullopt);
  }
  TL_RETURN_IF_ERROR(object.status());
  for (Run run : object->index.runs()) {
    if (run.last_object_timestamp() < first) continue;
    run.set_stream(stream);
    run.set_has_expired_records(run.first_object_timestamp() < first);
    if (run.has_expired_records()) run.set_start_timestamp(std::max(run.start_timestamp(), first));
    runs.push_back(std::move(run));
  }
  return runs;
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
                                          uint64_t replay_start, WallTime now) const {
  TL_RETURN_IF_ERROR(location_.RunOnWorker([&](io::Disk& disk) -> Status {
    TL_ASSIGN_OR_RETURN(const uint64_t pinned_timestamp, FindPinnedTimestamp(disk, now));
    expiry_timestamp = std::min(expiry_timestamp, pinned_timestamp);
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
  TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> periods, ListNumbers(stream));
  if (periods.empty() || periods.front() > end_timestamp / kPeriodLength) return OkStatus();
  TL_ASSIGN_OR_RETURN(const uint64_t last, FindLastObject(stream, periods));
  if (last >= end_timestamp) {
    // Only an earlier object shows an inventory that the log is complete from `end_timestamp` on.
    TL_ASSIGN_OR_RETURN(end_timestamp, FindLastObject(stream, periods, end_timestamp));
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
                                             std::optional<PartitionId> partition) const {
  const std::string path = GetObjectPath(stream, timestamp);
  const auto file = disk.OpenFile(location_.GetPath(path), io::Disk::OpenMode::kExisting);
  StatusOr<LogObject> object = file.ok() ? ReadLogObject(**file, partition) : file.status();
  if (object.ok() && object->index.timestamp() != timestamp) {
    object = MakeError(errors::kCorruption, "its timestamp is {}", object->index.timestamp());
  }
  if (object.ok()) return object;
  return MakeError(GetErrorCode(object.status()),
                   "Log archive '{}' has an unreadable object {}: {}", location_.name(), path,
                   GetMessage(object.status()));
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
  TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> periods, ListNumbers(kPointDirectory));
  return FindLastObject(kPointDirectory, periods, max_timestamp);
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
  std::vector<uint64_t> numbers;
  for (const std::string& name : names) {
    if (uint64_t number = 0; absl::SimpleAtoi(name, &number)) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

StatusOr<uint64_t> ArchiveFiles::FindFirstObject(std::string_view stream) const {
  TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> periods, ListNumbers(stream));
  return FindFirstObject(stream, periods);
}

StatusOr<uint64_t> ArchiveFiles::FindFirstObject(std::string_view stream,
                                                 std::span<const uint64_t> periods) const {
  for (const uint64_t period : periods) {
    TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> timestamps,
                        ListNumbers(GetPeriodPath(stream, period)));
    if (!timestamps.empty()) return timestamps.front();
  }
  return 0;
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

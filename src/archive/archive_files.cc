#include "archive/archive_files.h"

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
// The objects of one period share a directory, which one S3 request can usually list.
constexpr uint64_t kPeriodLength = CountMicroseconds(std::chrono::minutes(10));

std::string GetPeriodPath(std::string_view stream, uint64_t period) {
  return fmt::format("{}/{}", stream, period);
}

std::string GetObjectPath(std::string_view stream, uint64_t timestamp) {
  return fmt::format("{}/{}", GetPeriodPath(stream, timestamp / kPeriodLength), timestamp);
}

}  // namespace

StatusOr<ArchiveFiles> ArchiveFiles::Locate(const io::Environment& environment,
                                            const StorageOptions& options,
                                            const Settings& settings) {
  TL_ASSIGN_OR_RETURN(Location location,
                      Location::Resolve(environment, options, settings.location()));
  return ArchiveFiles(std::move(location), settings.id());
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
  return location_.RunOnWorker([&](io::Disk& disk) -> Status {
    TL_ASSIGN_OR_RETURN(
        const std::string owner,
        io::ReadCheckedFile(disk, location_.GetPath(kOwnerFileName), kFormatVersion));
    if (owner == std::to_string(cluster_id)) return OkStatus();
    return MakeError(errors::kFileExists, "'{}' is the log archive of another cluster",
                     location_.name());
  });
}

StatusOr<Inventory> ArchiveFiles::ReadInventory() const {
  TL_ASSIGN_OR_RETURN(const std::vector<std::string> streams,
                      ListStreams(fmt::format("{}{:016x}-", kStreamPrefix, archive_id_)));
  std::vector<std::vector<Run>> runs_by_stream(streams.size());
  TL_RETURN_IF_ERROR(
      location_.RunOnWorkers(streams.size(), [&](io::Disk& disk, size_t i) -> Status {
        TL_ASSIGN_OR_RETURN(runs_by_stream[i], ReadRuns(disk, streams[i]));
        return OkStatus();
      }));
  std::vector<Run> runs;
  for (auto& stream_runs : runs_by_stream) std::ranges::move(stream_runs, std::back_inserter(runs));
  return Inventory(std::move(runs));
}

StatusOr<std::vector<Run>> ArchiveFiles::ReadRuns(io::Disk& disk, const std::string& stream) const {
  TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> periods, ListNumbers(stream));
  TL_ASSIGN_OR_RETURN(const uint64_t first, FindOutermostObject(stream, periods, false));
  TL_ASSIGN_OR_RETURN(const uint64_t last, FindOutermostObject(stream, periods, true));
  std::vector<Run> runs;
  if (last == 0) return runs;
  TL_ASSIGN_OR_RETURN(const LogObject object, ReadObject(disk, stream, last, std::nullopt));
  for (Run run : object.index.runs()) {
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
    uint64_t timestamp = 0;
    uint64_t end_time = 0;
    if (absl::SimpleAtoi(fields.first, &timestamp) && absl::SimpleAtoi(fields.second, &end_time) &&
        end_time > CountMicroseconds(now)) {
      lowest_timestamp = std::min(lowest_timestamp, timestamp);
    } else {
      TL_RETURN_IF_ERROR(disk.RemoveFile(location_.GetPath(kPinDirectory) + '/' + name));
    }
  }
  return lowest_timestamp;
}

Status ArchiveFiles::DeleteExpiredObjects(uint64_t expiry_timestamp, WallTime now) const {
  TL_RETURN_IF_ERROR(location_.RunOnWorker([&](io::Disk& disk) -> Status {
    TL_ASSIGN_OR_RETURN(const uint64_t pinned_timestamp, FindPinnedTimestamp(disk, now));
    expiry_timestamp = std::min(expiry_timestamp, pinned_timestamp);
    return OkStatus();
  }));
  TL_ASSIGN_OR_RETURN(std::vector<std::string> streams, ListStreams(kStreamPrefix));
  streams.emplace_back(kPointDirectory);
  return location_.RunOnWorkers(streams.size(), [&](io::Disk& disk, size_t i) -> Status {
    TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> periods, ListNumbers(streams[i]));
    for (const uint64_t period : periods) {
      const std::string directory = GetPeriodPath(streams[i], period);
      if (period > expiry_timestamp / kPeriodLength) return OkStatus();
      TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> timestamps, ListNumbers(directory));
      for (const uint64_t timestamp : timestamps) {
        if (timestamp >= expiry_timestamp) break;
        TL_RETURN_IF_ERROR(
            disk.RemoveFile(location_.GetPath(GetObjectPath(streams[i], timestamp))));
      }
      if (period == expiry_timestamp / kPeriodLength) return OkStatus();
      // What remains are the partial files of leaves that have crashed.
      TL_ASSIGN_OR_RETURN(const std::vector<std::string> names, location_.ListDirectory(directory));
      for (const std::string& name : names) {
        TL_RETURN_IF_ERROR(disk.RemoveFile(location_.GetPath(directory) + '/' + name));
      }
      disk.RemoveFile(location_.GetPath(directory)).IgnoreError();
    }
    if (!periods.empty()) disk.RemoveFile(location_.GetPath(streams[i])).IgnoreError();
    return OkStatus();
  });
}

Status ArchiveFiles::WriteObject(std::string_view stream, uint64_t timestamp,
                                 std::string_view object) const {
  return location_.WriteFile(GetObjectPath(stream, timestamp), object);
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
  return WriteObject(kPointDirectory, point.timestamp(), EncodeBlock(point.SerializeAsString()));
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
  for (const uint64_t period : std::views::reverse(periods)) {
    if (period > max_timestamp / kPeriodLength) continue;
    TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> timestamps,
                        ListNumbers(GetPeriodPath(kPointDirectory, period)));
    const auto later = std::ranges::upper_bound(timestamps, max_timestamp);
    if (later != timestamps.begin()) return *std::prev(later);
  }
  return 0;
}

StatusOr<std::vector<std::string>> ArchiveFiles::ListStreams(std::string_view prefix) const {
  std::vector<std::string> names;
  TL_RETURN_IF_ERROR(location_.RunOnWorker([&](io::Disk&) -> Status {
    TL_ASSIGN_OR_RETURN(names, location_.ListDirectory(""));
    return OkStatus();
  }));
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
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

StatusOr<uint64_t> ArchiveFiles::FindOutermostObject(std::string_view stream,
                                                     std::vector<uint64_t> periods,
                                                     bool is_last) const {
  if (is_last) std::ranges::reverse(periods);
  for (const uint64_t period : periods) {
    TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> timestamps,
                        ListNumbers(GetPeriodPath(stream, period)));
    if (!timestamps.empty()) return is_last ? timestamps.back() : timestamps.front();
  }
  return 0;
}

}  // namespace twinleaf::archive

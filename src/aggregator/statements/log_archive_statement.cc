#include "aggregator/statements/log_archive_statement.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <chrono>
#include <numeric>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "archive/base_copy.h"
#include "archive/lost_objects.h"
#include "archive/recovery_point.h"
#include "archive/settings.h"
#include "base/errors.h"
#include "ddl/backup/log_archive.h"
#include "topology/partition_rules.h"

namespace twinleaf::aggregator {
namespace {

constexpr Duration kMarkTimeout = std::chrono::seconds(20);

archive::Settings ReadSettings(Session& session) {
  return archive::ReadSettings(session.thread().control().GetMap()->state().catalog());
}

StatusOr<archive::ArchiveFiles> LocateFiles(const archive::Settings& settings, Session& session) {
  return archive::ArchiveFiles::Locate(session.thread().environment(),
                                       session.thread().options().storage, settings);
}

template <typename Access>
auto AccessStorage(Session& session, Access access) {
  return ddl::AccessStorage(
      session.thread().schema_service().resources(), [&] { return session.CheckInterrupt(); },
      std::move(access));
}

Status ChangeSettings(absl::FunctionRef<void(archive::Settings&)> edit, Session& session) {
  return session.ChangeCatalog([&](const Metadata&, catalog::CatalogEditor& editor) {
    archive::Settings settings = ReadSettings(session);
    edit(settings);
    topology::CatalogChange change;
    archive::PutSettings(settings, session.thread().control().GetMap()->state().catalog(), change);
    for (const auto& [key, value] : change.puts()) editor.PutEntry(key, value);
    return OkStatus();
  });
}

Status ActivateArchive(const archive::Settings& activation, Session& session) {
  return ChangeSettings(
      [&](archive::Settings& settings) {
        const uint64_t expiry_seconds = settings.expiry_seconds();
        settings = activation;
        settings.set_expiry_seconds(expiry_seconds);
      },
      session);
}

// Returns whether the archive has the log of a partition from `start_timestamp` to `end_timestamp`.
// A gap that lies wholly before `start_timestamp` does not count.
bool IsArchived(std::span<const archive::LogRange> ranges, uint64_t start_timestamp,
                uint64_t end_timestamp) {
  return !ranges.empty() &&
         ranges.back().closed_timestamp >= std::max(end_timestamp, ranges.back().start_timestamp) &&
         (ranges.size() == 1 || ranges.back().start_timestamp <= start_timestamp);
}

// Waits briefly until the log of all `partitions` from `start_timestamp` to the present is
// archived, and otherwise returns one that is late.
StatusOr<std::optional<PartitionId>> FindLatePartition(const archive::Settings& settings,
                                                       std::span<const PartitionId> partitions,
                                                       uint64_t start_timestamp, Session& session) {
  TL_ASSIGN_OR_RETURN(const archive::ArchiveFiles files, LocateFiles(settings, session));
  const uint64_t now = session.thread().data_client().ReadClock();
  std::optional<PartitionId> late_partition;
  const auto is_sufficient = [&](const archive::Inventory& inventory) {
    const auto late = std::ranges::find_if(partitions, [&](PartitionId id) {
      return !IsArchived(inventory.GetRanges(id), start_timestamp, now);
    });
    late_partition = late == partitions.end() ? std::nullopt : std::optional(*late);
    return !late_partition;
  };
  TL_RETURN_IF_ERROR(ddl::WaitForInventory(
                         session.thread().schema_service().resources(), files,
                         [&] { return session.CheckInterrupt(); }, is_sufficient)
                         .status());
  return late_partition;
}

// Fails unless the archive reaches the present soon.
Status WaitUntilArchived(const archive::Settings& settings, Session& session) {
  std::vector<PartitionId> partitions(session.thread().data_client().GetPartitionCount());
  std::iota(partitions.begin(), partitions.end(), 0);
  TL_ASSIGN_OR_RETURN(const std::optional<PartitionId> late_partition,
                      FindLatePartition(settings, partitions, UINT64_MAX, session));
  if (!late_partition) return OkStatus();
  return MakeError(
      errors::kIo,
      "The log of partition {} has not reached archive '{}'. All nodes need the same "
      "storage as their --backup-dir or --s3-endpoint; the leaves' logs name the cause",
      *late_partition, settings.location());
}

// Runs `access`, which makes few requests, with a timeout.
template <typename Access>
Status WriteMark(const archive::ArchiveFiles& files, Session& session, Access access) {
  return ddl::AccessStorage(
      session.thread().schema_service().resources(), files.location(), kMarkTimeout,
      [&] { return session.CheckInterrupt(); }, std::move(access));
}

// A standby of the `previous` activation would otherwise wait for it without knowing why.
Status MarkEnd(const archive::Settings& previous, std::string next_location, Session& session) {
  TL_ASSIGN_OR_RETURN(const archive::ArchiveFiles files, LocateFiles(previous, session));
  return WriteMark(files, session, [files, next_location = std::move(next_location)] {
    return files.WriteEndMark(next_location);
  });
}

// Marks the lost ones among the newest objects, before the leaves' periodic verification does.
Status VerifyNewestObjects(const archive::ArchiveFiles& files, io::EventLoop* loop) {
  constexpr size_t kMaxObjectCount = 256;
  constexpr size_t kMaxObjectCountPerStream = 32;
  constexpr uint64_t kMaxByteCount = 8 << 20;
  constexpr size_t kConcurrentReadCount = 8;
  TL_ASSIGN_OR_RETURN(const std::vector<std::string> streams, files.ListOwnStreams());
  return ddl::RunInParallel(loop, streams.size(), kConcurrentReadCount, [&](size_t i) {
    const archive::ObjectVerifier::Limits limits{
        std::min(kMaxObjectCountPerStream, kMaxObjectCount / streams.size()),
        kMaxByteCount / streams.size()};
    return archive::ObjectVerifier().VerifyNextObjects(files, {&streams[i], 1}, limits).status();
  });
}

// Returns the complete ranges of the archive, with their `start` as a wall time.
StatusOr<std::vector<archive::TimestampRange>> ListRanges(const archive::ArchiveFiles& files,
                                                          uint32_t partition_count,
                                                          io::EventLoop* loop) {
  // Marking an object needs write access.
  VerifyNewestObjects(files, loop).IgnoreError();
  TL_ASSIGN_OR_RETURN(const archive::Inventory inventory, files.ReadInventory());
  std::vector<archive::TimestampRange> ranges = inventory.ListCompleteRanges(partition_count);
  for (archive::TimestampRange& range : ranges) {
    // A damaged recovery point does not hide the ranges.
    range.start = std::min(archive::EstimateWallTime(files, range.start).value_or(range.start),
                           range.end_wall_time);
  }
  return ranges;
}

}  // namespace

Status SetLogArchive(std::string_view location, Session& session) {
  session.SynchronizeMetadata();
  const io::Environment& environment = session.thread().environment();
  const archive::Settings previous = ReadSettings(session);
  archive::Settings next;
  next.set_location(std::string(location));
  if (!location.empty()) {
    next.set_id((*environment.random)() | 1);
    next.set_start_wall_time(archive::ReadWallTime(*environment.clock, session.thread().control()));
    TL_ASSIGN_OR_RETURN(const archive::ArchiveFiles files, LocateFiles(next, session));
    next.set_location(files.location().name());
    const uint64_t cluster_id = session.thread().control().GetMap()->state().cluster_id();
    TL_RETURN_IF_ERROR(WriteMark(files, session, [=] { return files.Initialize(cluster_id); }));
  }
  if (next.location() == previous.location()) return OkStatus();
  bool is_previous_complete = false;
  if (!previous.location().empty()) {
    const Status status = WaitUntilArchived(previous, session);
    TL_RETURN_IF_ERROR(session.CheckInterrupt());
    if (!status.ok()) session.evaluation().warnings.Add(status);
    is_previous_complete = status.ok();
  }
  TL_RETURN_IF_ERROR(ActivateArchive(next, session));
  Status status = location.empty() ? OkStatus() : WaitUntilArchived(next, session);
  if (status.ok() && is_previous_complete) {
    const Status mark_status = MarkEnd(previous, next.location(), session);
    if (!mark_status.ok()) session.evaluation().warnings.Add(mark_status);
  }
  if (!status.ok() && ReadSettings(session).id() == next.id()) {
    TL_RETURN_IF_ERROR(ActivateArchive(previous, session));
  }
  return status;
}

Status SetLogArchiveExpiry(uint64_t seconds, Session& session) {
  return ChangeSettings([&](archive::Settings& settings) { settings.set_expiry_seconds(seconds); },
                        session);
}

Status ShowLogArchive(const Request& request) {
  Session& session = request.session;
  const archive::Settings settings = ReadSettings(session);
  std::vector<Row> rows;
  if (!settings.location().empty()) {
    TL_ASSIGN_OR_RETURN(const archive::ArchiveFiles files, LocateFiles(settings, session));
    io::EventLoop* const loop = session.thread().environment().loop;
    const uint32_t partition_count = session.thread().data_client().GetPartitionCount();
    TL_ASSIGN_OR_RETURN(
        const std::vector<archive::TimestampRange> ranges,
        AccessStorage(session, [=] { return ListRanges(files, partition_count, loop); }));
    const uint64_t cluster_id = session.thread().control().GetMap()->state().cluster_id();
    const Status owner_status =
        AccessStorage(session, [=] { return files.CheckOwner(cluster_id); });
    if (!owner_status.ok()) session.evaluation().warnings.Add(owner_status);
    const auto format = [&](uint64_t timestamp) {
      return Value::String(ddl::FormatTimestamp(std::max(timestamp, settings.start_wall_time()),
                                                session.settings().time_zone));
    };
    for (const archive::TimestampRange& range : ranges) {
      rows.push_back(
          {Value::String(settings.location()), format(range.start), format(range.end_wall_time)});
    }
  }
  return request.result.SendTable({"Location", "Start", "End"}, rows);
}

Status WaitForLogOfRemovedLeaves(const topology::ClusterMap& before, uint64_t start_timestamp,
                                 Session& session) {
  const archive::Settings settings = ReadSettings(session);
  const topology::ClusterMapPointer map = session.thread().control().GetMap();
  std::vector<PartitionId> partitions;
  for (PartitionId id = 0; id < before.partition_count(); ++id) {
    const auto has_left = [&](const topology::Copy& copy) {
      return topology::FindCopy(map->GetPartition(id), copy.node_id()) == nullptr;
    };
    if (std::ranges::any_of(before.GetPartition(id).copies(), has_left)) partitions.push_back(id);
  }
  if (settings.location().empty() || partitions.empty()) return OkStatus();
  const auto late_partition = FindLatePartition(settings, partitions, start_timestamp, session);
  TL_RETURN_IF_ERROR(session.CheckInterrupt());
  if (late_partition.ok() && !late_partition->has_value()) return OkStatus();
  session.evaluation().warnings.Add(
      MakeError(errors::kIo,
                "Log archive '{}' may lack records that only the removed leaves have. Keep them "
                "running until "
                "SHOW LOG ARCHIVE reaches the present without a new gap",
                settings.location()));
  return OkStatus();
}

Status AddBaseCopies(Session& session, topology::NodeChange& change) {
  SqlThread& thread = session.thread();
  const archive::Settings settings = ReadSettings(session);
  if (settings.location().empty()) return OkStatus();
  TL_ASSIGN_OR_RETURN(const archive::ArchiveFiles files, LocateFiles(settings, session));
  const uint64_t cluster_id = thread.control().GetMap()->state().cluster_id();
  Status owner_status = AccessStorage(session, [=] { return files.CheckOwner(cluster_id); });
  if (HasErrorCode(owner_status, errors::kFileExists)) return owner_status;
  TL_ASSIGN_OR_RETURN(const auto copies, AccessStorage(session, [files] {
                        return archive::ListBaseCopies(files.location());
                      }));
  for (const auto& [id, copy] : copies) change.add_log_ends()->set_partition_id(id);
  return OkStatus();
}

}  // namespace twinleaf::aggregator

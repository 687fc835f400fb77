#include "archive/archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "archive/base_copier.h"
#include "archive/base_copy.h"
#include "archive/settings.h"
#include "base/errors.h"

namespace twinleaf::archive {
namespace {

constexpr Duration kTickPeriod = std::chrono::seconds(1);
constexpr uint64_t kMaxTicksPerMaintenance = 30;
// After a move, the new primary's records can arrive before the last ones of the former primary.
constexpr Duration kMinGapAge = std::chrono::seconds(10);
// A new primary waits for those records too, before it looks for a gap after the base copy.
constexpr Duration kFirstCopyCheckDelay = std::chrono::seconds(3);
constexpr Duration kCopyCheckPeriod = std::chrono::minutes(5);
// Of one leaf thread. Each holds a few objects in memory.
constexpr int kMaxReplayCount = 2;
constexpr Duration kReplayPollInterval = std::chrono::milliseconds(20);

}  // namespace

Archiver::Archiver(ShardResources resources) : resources_(std::move(resources)) {
  resources_.log->SetArchive(this);
  resources_.control->AddMapListener([this] { HandleMapChanged(); });
  resources_.environment.loop->Post([this] { HandleMapChanged(); });
}

// The replicated log sees a new map before HandleMapChanged() does.
bool Archiver::IsEnabled() const {
  return !ReadSettings(resources_.control->GetMap()->state().catalog()).location().empty();
}

Status Archiver::ReplayPartition(replication::ArchiveReplay& replay) {
  TL_ASSIGN_OR_RETURN(const ArchiveFiles files, LocateFiles());
  const uint64_t cluster_id = resources_.control->GetMap()->state().cluster_id();
  TL_RETURN_IF_ERROR(files.CheckOwner(cluster_id));
  while (replay_count_ == kMaxReplayCount) io::SleepFiber(kReplayPollInterval);
  ++replay_count_;
  Status status = ReplayArchivedPartition(files, replay);
  --replay_count_;
  copy_check_times_.erase(replay.partition());
  // Storage that is not mounted looks like an archive without further records.
  return status.ok() ? files.CheckOwner(cluster_id) : status;
}

void Archiver::HandleMapChanged() {
  const Settings previous =
      std::exchange(settings_, ReadSettings(resources_.control->GetMap()->state().catalog()));
  if (settings_.location().empty()) {
    writer_.reset();
    tick_timer_.Cancel();
    resources_.statistics->lag_microseconds = resources_.statistics->gap_count = 0;
    return;
  }
  if (writer_ == nullptr || settings_.id() != previous.id()) {
    writer_ = std::make_shared<StreamWriter>(resources_, settings_.start_wall_time());
    copy_check_times_.clear();
    tick_timer_.StartPeriodic(kTickPeriod, [this] { HandleTick(); });
  }
  if (settings_.expiry_seconds() != previous.expiry_seconds()) AdvanceCopyCheck();
  writer_->UpdatePartitions();
}

void Archiver::HandleTick() {
  const uint64_t now = CountMicroseconds(GetWallTime());
  resources_.statistics->lag_microseconds = now - std::min(now, writer_->GetArchivedTimestamp());
  if (writer_fibers_.size() == 0) {
    writer_fibers_.Start([this] {
      const Status status = ArchiveNewRecords();
      if (!status.ok()) ++resources_.statistics->failure_count;
      if (std::exchange(has_failed_, !status.ok()) == !status.ok()) return;
      copy_check_times_.clear();
      status.ok() ? spdlog::info("the log archive is written again")
                  : spdlog::warn("cannot write the log archive: {}", GetMessage(status));
    });
  }
  if (writer_->TakeGap()) AdvanceCopyCheck();
  if (copy_fibers_.size() == 0 && !has_failed_) copy_fibers_.Start([this] { CheckBaseCopies(); });
  if (!writer_->IsPrimary(0)) {
    resources_.statistics->gap_count = 0;
    return;
  }
  const uint64_t expiry = settings_.expiry_seconds();
  const uint64_t period = std::min(kMaxTicksPerMaintenance, expiry == 0 ? UINT64_MAX : expiry / 4);
  if (++ticks_since_maintenance_ < period || maintenance_fibers_.size() != 0) return;
  ticks_since_maintenance_ = 0;
  maintenance_fibers_.Start([this] {
    const Status status = MaintainArchive();
    if (status.ok()) return;
    ++resources_.statistics->failure_count;
    spdlog::warn("cannot maintain the log archive: {}", GetMessage(status));
  });
}

Status Archiver::ArchiveNewRecords() {
  TL_ASSIGN_OR_RETURN(const ArchiveFiles files, LocateFiles());
  const std::shared_ptr<StreamWriter> writer = writer_;
  return writer->ArchiveNewRecords(files);
}

void Archiver::AdvanceCopyCheck() {
  const MonotonicTime now = resources_.environment.clock->GetMonotonicTime();
  for (auto& [id, time] : copy_check_times_) time = std::min(time, now + kFirstCopyCheckDelay);
}

void Archiver::CheckBaseCopies() {
  const MonotonicTime now = resources_.environment.clock->GetMonotonicTime();
  const auto is_primary = [this, writer = writer_](PartitionId id) {
    return writer == writer_ && writer->IsPrimary(id);
  };
  bool is_due = false;
  std::vector<PartitionId> partitions;
  std::erase_if(copy_check_times_, [&](const auto& entry) { return !is_primary(entry.first); });
  for (PartitionId id = 0; id < resources_.control->GetMap()->partition_count(); ++id) {
    if (!is_primary(id)) continue;
    partitions.push_back(id);
    is_due |= copy_check_times_.try_emplace(id, now + kFirstCopyCheckDelay).first->second <= now;
  }
  if (!is_due) return;
  const Duration max_age = GetMaxCopyAge(settings_);
  for (auto& [id, time] : copy_check_times_) time = now + std::min(kCopyCheckPeriod, max_age);
  const StatusOr<ArchiveFiles> files = LocateFiles();
  const Status status = files.ok() ? RenewBaseCopies(resources_, *files, writer_->stream_id(),
                                                     max_age, partitions, is_primary)
                                   : files.status();
  if (status.ok()) return;
  copy_check_times_.clear();
  if (HasErrorCode(status, errors::kRetryable)) return;
  ++resources_.statistics->failure_count;
  spdlog::warn("cannot write a base copy to the log archive: {}", GetMessage(status));
}

Status Archiver::MaintainArchive() {
  TL_ASSIGN_OR_RETURN(const ArchiveFiles files, LocateFiles());
  const topology::ClusterMapPointer map = resources_.control->GetMap();
  TL_RETURN_IF_ERROR(files.CheckOwner(map->state().cluster_id()));
  if (const std::optional<WallTime> now = resources_.control->GetConfirmedWallTime()) {
    TL_ASSIGN_OR_RETURN(const auto copies, ListBaseCopies(files.location()));
    uint64_t replay_start = UINT64_MAX;
    for (const auto& [id, copy] : copies)
      replay_start = std::min(replay_start, GetReplayStart(copy));
    TL_RETURN_IF_ERROR(files.DeleteExpiredObjects(
        map->state().cluster_id(), GetExpiryTimestamp(settings_, *now), replay_start, *now));
  }
  TL_ASSIGN_OR_RETURN(const Inventory inventory, files.ReadInventory());
  std::vector<TimestampRange> ranges = inventory.ListCompleteRanges(map->partition_count());
  std::erase_if(ranges, [&](const TimestampRange& range) {
    return range.start > CountMicroseconds(GetWallTime() - kMinGapAge);
  });
  const uint64_t gap_count = ranges.empty() || writer_ == nullptr ? 0 : ranges.size() - 1;
  if (resources_.statistics->gap_count.exchange(gap_count) < gap_count) {
    spdlog::error("the log archive has a gap, which SHOW LOG ARCHIVE lists; take new backups");
  }
  return OkStatus();
}

StatusOr<ArchiveFiles> Archiver::LocateFiles() const {
  return ArchiveFiles::Locate(resources_.environment, resources_.storage_options,
                              ReadSettings(resources_.control->GetMap()->state().catalog()));
}

}  // namespace twinleaf::archive

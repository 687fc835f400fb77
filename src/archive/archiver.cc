#include "archive/archiver.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>
#include <vector>

#include "archive/base_copier.h"
#include "archive/base_copy.h"
#include "archive/log_gaps.h"
#include "archive/recovery_point.h"
#include "archive/settings.h"
#include "base/errors.h"

namespace twinleaf::archive {
namespace {

constexpr Duration kTickPeriod = std::chrono::seconds(1);
constexpr uint64_t kMaxTicksPerMaintenance = 30;
constexpr uint64_t kTicksPerGapCheck = 10;
// For each leaf thread and maintenance. A stream gets 30 objects in that time.
constexpr ObjectVerifier::Limits kVerificationLimits{.object_count = 128, .byte_count = 8 << 20};
constexpr Duration kFlushTimeout = std::chrono::seconds(10);
// After a move, the new primary's records can arrive before the last ones of the former primary.
constexpr Duration kMinGapAge = std::chrono::seconds(10);
// A new primary waits for those records too, before it looks for a gap after the base copy.
constexpr Duration kFirstCopyCheckDelay = std::chrono::seconds(3);
constexpr Duration kCopyCheckPeriod = std::chrono::minutes(5);
// Of one leaf thread. Each holds a few objects in memory.
constexpr int kMaxReplayCount = 2;
constexpr Duration kPollInterval = std::chrono::milliseconds(20);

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
  while (replay_count_ == kMaxReplayCount) io::SleepFiber(kPollInterval);
  ++replay_count_;
  Status status = ReplayArchivedPartition(files, replay);
  --replay_count_;
  copy_check_times_.erase(replay.partition());
  // Storage that is not mounted looks like an archive without further records.
  return status.ok() ? files.CheckOwner(cluster_id) : status;
}

void Archiver::NotifyWhenFlushed(Task callback) {
  flush_fibers_.Start([this, callback = std::move(callback)]() mutable {
    const io::Clock& clock = *resources_.environment.clock;
    const MonotonicTime deadline = clock.GetMonotonicTime() + kFlushTimeout;
    const uint64_t failure_count = resources_.statistics->failure_count;
    while (writer_ != nullptr && resources_.statistics->failure_count == failure_count &&
           clock.GetMonotonicTime() < deadline) {
      StartGapRepair();
      if (writer_->HasFormerPrimary()) {
        StartWriter();
      } else if (gap_fibers_.size() == 0) {
        break;
      }
      io::SleepFiber(kPollInterval);
    }
    callback();
  });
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
    pending_gaps_.clear();
    handled_gaps_.clear();
    tick_timer_.StartPeriodic(kTickPeriod, [this] { HandleTick(); });
  }
  if (settings_.expiry_seconds() != previous.expiry_seconds()) AdvanceCopyCheck();
  writer_->UpdatePartitions();
}

void Archiver::HandleTick() {
  const uint64_t now = ReadWallTime(*resources_.environment.clock, *resources_.control);
  resources_.statistics->lag_microseconds = now - std::min(now, writer_->GetArchivedWallTime());
  StartWriter();
  ++ticks_since_gap_check_;
  StartGapRepair();
  if (writer_->TakeGap()) AdvanceCopyCheck();
  if (copy_fibers_.size() == 0 && !has_failed_) copy_fibers_.Start([this] { CheckBaseCopies(); });
  if (!writer_->IsPrimary(0)) resources_.statistics->gap_count = 0;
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

void Archiver::StartWriter() {
  if (writer_fibers_.size() != 0) return;
  writer_fibers_.Start([this] {
    const Status status = ArchiveNewRecords();
    if (!status.ok()) ++resources_.statistics->failure_count;
    if (std::exchange(has_failed_, !status.ok()) != !status.ok()) {
      copy_check_times_.clear();
      status.ok() ? spdlog::info("the log archive is written again")
                  : spdlog::warn("cannot write the log archive: {}", GetMessage(status));
    }
  });
}

void Archiver::StartGapRepair() {
  for (const LogGap& gap : writer_->TakeFillableGaps()) {
    if (!handled_gaps_.contains(gap)) pending_gaps_.insert(gap);
  }
  const bool reads_gap_list = ticks_since_gap_check_ >= kTicksPerGapCheck;
  if (gap_fibers_.size() != 0 || has_failed_ || (pending_gaps_.empty() && !reads_gap_list)) return;
  if (reads_gap_list) ticks_since_gap_check_ = 0;
  gap_fibers_.Start([this, reads_gap_list] {
    const Status status = RepairGaps(reads_gap_list);
    if (status.ok()) return;
    ++resources_.statistics->failure_count;
    spdlog::warn("cannot fill the gaps of the log archive: {}", GetMessage(status));
  });
}

Status Archiver::RepairGaps(bool reads_gap_list) {
  TL_ASSIGN_OR_RETURN(const ArchiveFiles files, LocateFiles());
  const std::shared_ptr<StreamWriter> writer = writer_;
  if (writer == nullptr) return OkStatus();
  if (reads_gap_list) {
    TL_ASSIGN_OR_RETURN(const std::set<LogGap> stored_gaps, ReadGapList(files));
    if (writer != writer_) return OkStatus();
    std::erase_if(handled_gaps_, [&](const LogGap& gap) { return !stored_gaps.contains(gap); });
    std::ranges::set_difference(stored_gaps, handled_gaps_,
                                std::inserter(pending_gaps_, pending_gaps_.end()));
  }
  const std::set<LogGap> gaps = pending_gaps_;
  TL_RETURN_IF_ERROR(FillGaps(resources_, files, gaps));
  if (writer != writer_) return OkStatus();
  for (const LogGap& gap : gaps) {
    handled_gaps_.insert(pending_gaps_.extract(gap));
    if (writer->IsPrimary(gap.partition)) AdvanceCopyCheck();
  }
  return OkStatus();
}

Status Archiver::ArchiveNewRecords() {
  TL_ASSIGN_OR_RETURN(const ArchiveFiles files, LocateFiles());
  const std::shared_ptr<StreamWriter> writer = writer_;
  return writer == nullptr ? OkStatus() : writer->ArchiveNewRecords(files);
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
  const std::vector<PartitionId> partitions = ListPrimaries();
  std::erase_if(copy_check_times_, [&](const auto& entry) { return !is_primary(entry.first); });
  for (const PartitionId id : partitions) {
    is_due |= copy_check_times_.try_emplace(id, now + kFirstCopyCheckDelay).first->second <= now;
  }
  if (!is_due) return;
  const Duration max_age = GetMaxCopyAge(settings_);
  for (auto& [id, time] : copy_check_times_) time = now + std::min(kCopyCheckPeriod, max_age);
  const StatusOr<ArchiveFiles> files = LocateFiles();
  const std::vector<BaseCopy> lost_copies = copy_verifier_.ListLostCopies();
  const Status status = files.ok() ? RenewBaseCopies(resources_, *files, writer_->stream_id(),
                                                     max_age, partitions, lost_copies, is_primary)
                                   : files.status();
  if (status.ok()) return;
  copy_check_times_.clear();
  if (HasErrorCode(status, errors::kRetryable)) return;
  ++resources_.statistics->failure_count;
  spdlog::warn("cannot write a base copy to the log archive: {}", GetMessage(status));
}

Status Archiver::MaintainArchive() {
  if (writer_ == nullptr || !writer_->HasPrimary()) return OkStatus();
  const bool is_maintainer = writer_->IsPrimary(0);
  TL_ASSIGN_OR_RETURN(const ArchiveFiles files, LocateFiles());
  TL_RETURN_IF_ERROR(files.CheckOwner(resources_.control->GetMap()->state().cluster_id()));
  const StatusOr<bool> has_found_loss = VerifyObjects(files);
  Status status = has_found_loss.status();
  status.Update(VerifyBaseCopies(files));
  if (!is_maintainer && !has_found_loss.value_or(false)) return status;
  TL_ASSIGN_OR_RETURN(const Inventory inventory, files.ReadInventory());
  status.Update(RecordGaps(files, inventory));
  if (is_maintainer) status.Update(DeleteExpiredObjects(files, inventory));
  return status;
}

StatusOr<bool> Archiver::VerifyObjects(const ArchiveFiles& files) {
  TL_ASSIGN_OR_RETURN(std::vector<std::string> streams, files.ListOwnStreams());
  const uint32_t partition_count = resources_.control->GetMap()->partition_count();
  // Each stream, also an ended one, belongs to the primary of one partition.
  std::erase_if(streams, [&](const std::string& name) {
    return writer_ == nullptr ||
           !writer_->IsPrimary(XXH3_64bits(name.data(), name.size()) % partition_count);
  });
  return verifier_.VerifyNextObjects(files, streams, kVerificationLimits);
}

Status Archiver::VerifyBaseCopies(const ArchiveFiles& files) {
  const uint64_t cluster_id = resources_.control->GetMap()->state().cluster_id();
  TL_ASSIGN_OR_RETURN(
      const bool has_found_loss,
      copy_verifier_.VerifyNextBlocks(files, cluster_id, ListPrimaries(), kVerificationLimits));
  if (!has_found_loss) return OkStatus();
  ++resources_.statistics->failure_count;
  AdvanceCopyCheck();
  return OkStatus();
}

Status Archiver::DeleteExpiredObjects(const ArchiveFiles& files, const Inventory& inventory) {
  const std::optional<WallTime> now = resources_.control->GetConfirmedWallTime();
  if (!now) return OkStatus();
  TL_ASSIGN_OR_RETURN(const auto copies, ListBaseCopies(files.location()));
  uint64_t replay_start = UINT64_MAX;
  for (const auto& [id, copy] : copies) replay_start = std::min(replay_start, GetReplayStart(copy));
  // A standby stays at the last moment that all partitions have archived, however old it is.
  const topology::ClusterMapPointer map = resources_.control->GetMap();
  const std::vector<TimestampRange> ranges = inventory.ListCompleteRanges(map->partition_count());
  if (ranges.empty()) return OkStatus();
  // No later point would ever replace the last one that a cluster recorded before START STANDBY.
  const bool keeps_last_point = !map->state().catalog().entries().contains(kStandbyStateKey);
  return files.DeleteExpiredObjects(
      map->state().cluster_id(), std::min(GetExpiryTimestamp(settings_, *now), ranges.back().end),
      replay_start, *now, keeps_last_point);
}

Status Archiver::RecordGaps(const ArchiveFiles& files, const Inventory& inventory) {
  const topology::ClusterMapPointer map = resources_.control->GetMap();
  std::vector<TimestampRange> ranges = inventory.ListCompleteRanges(map->partition_count());
  const uint64_t end = ranges.empty() ? 0 : ranges.back().end;
  std::erase_if(ranges, [&](const TimestampRange& range) {
    return end - range.start < CountMicroseconds(kMinGapAge);
  });
  const uint64_t gap_count = ranges.empty() || writer_ == nullptr ? 0 : ranges.size() - 1;
  if (resources_.statistics->gap_count.exchange(gap_count) < gap_count) {
    spdlog::error("the log archive has a gap, which SHOW LOG ARCHIVE lists; take new backups");
  }
  std::set<LogGap> gaps;
  for (PartitionId id = 0; id < map->partition_count(); ++id) {
    for (const LogGap& gap : inventory.ListGaps(id, kMinGapAge)) gaps.insert(gap);
  }
  return WriteGapList(files, gaps);
}

StatusOr<ArchiveFiles> Archiver::LocateFiles() const {
  return ArchiveFiles::Locate(resources_.environment, resources_.storage_options,
                              ReadSettings(resources_.control->GetMap()->state().catalog()));
}

std::vector<PartitionId> Archiver::ListPrimaries() const {
  std::vector<PartitionId> partitions;
  for (PartitionId id = 0; id < resources_.control->GetMap()->partition_count(); ++id) {
    if (writer_ != nullptr && writer_->IsPrimary(id)) partitions.push_back(id);
  }
  return partitions;
}

}  // namespace twinleaf::archive

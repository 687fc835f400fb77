#include "archive/archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "archive/settings.h"

namespace twinleaf::archive {
namespace {

constexpr Duration kTickPeriod = std::chrono::seconds(1);
constexpr uint64_t kMaxTicksPerMaintenance = 30;
// After a move, the new primary's records can arrive before the last ones of the former primary.
constexpr Duration kMinGapAge = std::chrono::seconds(10);

}  // namespace

Archiver::Archiver(ShardResources resources) : resources_(std::move(resources)) {
  resources_.control->AddMapListener([this] { HandleMapChanged(); });
  resources_.environment.loop->Post([this] { HandleMapChanged(); });
}

void Archiver::HandleMapChanged() {
  const uint64_t previous_id = settings_.id();
  settings_ = ReadSettings(resources_.control->GetMap()->state().catalog());
  if (settings_.location().empty()) {
    writer_.reset();
    tick_timer_.Cancel();
    resources_.statistics->lag_microseconds = resources_.statistics->gap_count = 0;
    return;
  }
  if (writer_ == nullptr || settings_.id() != previous_id) {
    writer_ = std::make_shared<StreamWriter>(resources_, settings_.start_wall_time());
    tick_timer_.StartPeriodic(kTickPeriod, [this] { HandleTick(); });
  }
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
      status.ok() ? spdlog::info("the log archive is written again")
                  : spdlog::warn("cannot write the log archive: {}", GetMessage(status));
    });
  }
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
  return writer->ArchiveNewRecords(files, GetExpiryTimestamp(settings_, GetWallTime()));
}

Status Archiver::MaintainArchive() {
  TL_ASSIGN_OR_RETURN(const ArchiveFiles files, LocateFiles());
  const topology::ClusterMapPointer map = resources_.control->GetMap();
  TL_RETURN_IF_ERROR(files.CheckOwner(map->state().cluster_id()));
  TL_RETURN_IF_ERROR(files.DeleteExpiredObjects(GetExpiryTimestamp(settings_, GetWallTime())));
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
  return ArchiveFiles::Locate(resources_.environment, resources_.storage, settings_);
}

}  // namespace twinleaf::archive

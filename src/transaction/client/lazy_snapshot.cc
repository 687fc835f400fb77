#include "transaction/client/lazy_snapshot.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace twinleaf::transaction {
namespace {

// Pinning fewer leaf shards costs too little to risk a retry.
constexpr size_t kMinLinkCount = 9;
constexpr uint32_t kPinnedCountAfterLongTransaction = 16;

}  // namespace

bool UsesLazySnapshots(const Router& router) { return router.link_count() >= kMinLinkCount; }

LazySnapshot::LazySnapshot(Router* router)
    : router_(router),
      timestamp_(router->clock().CreateTimestamp()),
      start_time_(router->environment().clock->GetMonotonicTime()),
      catalog_version_(router->catalog_version()),
      fence_count_(router->acknowledgements().fence_count()) {}

void LazySnapshot::FillCall(Call& call) const {
  const Duration age = router_->environment().clock->GetMonotonicTime() - start_time_;
  call.read_timestamp = timestamp_;
  call.snapshot_age_microseconds = std::max<int64_t>(age / std::chrono::microseconds(1), 1);
}

Link* LazySnapshot::FindLink(PartitionId partition) const {
  return UsesPreviousPrimary(partition) ? router_->FindPreviousLink(partition)
                                        : router_->FindLink(partition);
}

bool LazySnapshot::HasTablesOf(const access::Program& program) const {
  return std::ranges::all_of(program.tables, [this](access::TableVersion table) {
    return router_->table_versions().NoteTable(table, router_->catalog_version()) <=
           catalog_version_;
  });
}

bool LazySnapshot::Advance(Timestamp timestamp, RequestBatch& batch, ReadLog::Sender send) {
  // The uncertain interval grows with the age, and a user would notice a large step.
  if (router_->environment().clock->GetMonotonicTime() - start_time_ > kShortSnapshotDuration)
    return false;
  timestamp_ = std::max(timestamp_, timestamp);
  return read_log_.ValidateReads(batch, send);
}

SnapshotPredictor::SnapshotPredictor(const Router* router,
                                     std::shared_ptr<const access::Program> first_read)
    : router_(router),
      first_read_(std::move(first_read)),
      start_time_(router->environment().clock->GetMonotonicTime()) {}

// Threads that race here lose an update at worst.
SnapshotPredictor::~SnapshotPredictor() {
  const uint32_t count = first_read_->pinned_transaction_count;
  if (!is_short_) {
    first_read_->pinned_transaction_count = kPinnedCountAfterLongTransaction;
  } else if (count > 0 && UsesLazySnapshots(*router_)) {
    first_read_->pinned_transaction_count = count - 1;
  }
}

void SnapshotPredictor::NoteRead(bool is_wide) {
  const Duration age = router_->environment().clock->GetMonotonicTime() - start_time_;
  is_short_ &= !is_wide && age <= kShortSnapshotDuration;
}

}  // namespace twinleaf::transaction

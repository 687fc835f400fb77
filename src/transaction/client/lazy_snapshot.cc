#include "transaction/client/lazy_snapshot.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace twinleaf::transaction {
namespace {

// Pinning fewer leaf threads costs too little to risk a retry.
constexpr size_t kMinLinkCount = 9;
constexpr uint32_t kPinnedCountAfterLongTransaction = 16;
constexpr uint32_t kPinnedCountAfterFailure = 256;

}  // namespace

bool UsesLazySnapshots(const Router& router) { return router.link_count() >= kMinLinkCount; }

LazySnapshot::LazySnapshot(Router* router)
    : router_(router),
      timestamp_(router->clock().CreateTimestamp()),
      start_time_(router->environment().clock->GetMonotonicTime()),
      catalog_version_(router->catalog_version()) {}

void LazySnapshot::FillCall(Call& call) const {
  const Duration age = router_->environment().clock->GetMonotonicTime() - start_time_;
  call.read_timestamp = timestamp_;
  call.snapshot_age_microseconds = std::max<int64_t>(age / std::chrono::microseconds(1), 1);
}

Link* LazySnapshot::FindLink(PartitionId partition) const {
  return UsesPreviousPrimary(partition) ? router_->FindPreviousLink(partition)
                                        : router_->FindLink(partition);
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
    RequirePinnedSnapshots(kPinnedCountAfterLongTransaction);
  } else if (count > 0 && UsesLazySnapshots(*router_)) {
    first_read_->pinned_transaction_count = count - 1;
  }
}

void SnapshotPredictor::NoteRead(bool is_wide) {
  const Duration age = router_->environment().clock->GetMonotonicTime() - start_time_;
  is_short_ &= !is_wide && age <= kShortSnapshotDuration;
}

void SnapshotPredictor::NoteLazySnapshotFailure() const {
  RequirePinnedSnapshots(kPinnedCountAfterFailure);
}

void SnapshotPredictor::RequirePinnedSnapshots(uint32_t count) const {
  if (first_read_->pinned_transaction_count < count) first_read_->pinned_transaction_count = count;
}

}  // namespace twinleaf::transaction

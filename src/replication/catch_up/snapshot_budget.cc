#include "replication/catch_up/snapshot_budget.h"

#include <algorithm>
#include <utility>

namespace twinleaf::replication {
namespace {

// A leaf accepts rows of up to a sixteenth of its memory, and of at most 64 MiB. A read holds about
// four copies of a row.
constexpr size_t kMemoryPerRead = size_t{1} << 30;
constexpr size_t kUnacknowledgedShare = 32;

}  // namespace

SnapshotBudget::Reservation::Reservation(std::shared_ptr<SnapshotBudget> budget,
                                         io::EventLoop* loop, Task start_read)
    : budget_(std::move(budget)), loop_(loop), start_read_(std::move(start_read)) {
  const std::lock_guard lock(budget_->mutex_);
  budget_->waiters_.push_back(this);
  budget_->AdmitReads();
}

SnapshotBudget::Reservation::~Reservation() {
  const std::lock_guard lock(budget_->mutex_);
  budget_->waiters_.remove(this);
  if (is_reading_) --budget_->read_count_;
  budget_->unacknowledged_memory_.RemoveChunk(chunk_size_);
  budget_->AdmitReads();
  if (budget_->read_count_ == 0 && budget_->unacknowledged_memory_.size() == 0) {
    budget_->unacknowledged_memory_.ReleaseSurplus();
  }
}

void SnapshotBudget::Reservation::FinishRead(size_t chunk_size) {
  const std::lock_guard lock(budget_->mutex_);
  is_reading_ = false;
  --budget_->read_count_;
  chunk_size_ = chunk_size;
  budget_->unacknowledged_memory_.AddChunk(chunk_size);
  budget_->AdmitReads();
}

SnapshotBudget::SnapshotBudget(size_t memory_limit)
    : max_read_count_(std::max<size_t>(memory_limit / kMemoryPerRead, 1)),
      max_unacknowledged_size_(memory_limit / kUnacknowledgedShare) {}

void SnapshotBudget::AdmitReads() {
  for (; !waiters_.empty() && read_count_ < max_read_count_ &&
         unacknowledged_memory_.size() <= max_unacknowledged_size_;
       waiters_.pop_front()) {
    Reservation& waiter = *waiters_.front();
    waiter.is_reading_ = true;
    ++read_count_;
    waiter.loop_->Post(std::exchange(waiter.start_read_, nullptr));
  }
}

}  // namespace twinleaf::replication

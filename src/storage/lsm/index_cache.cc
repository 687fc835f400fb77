#include "storage/lsm/index_cache.h"

#include <algorithm>
#include <utility>

namespace twinleaf::storage {
namespace {

constexpr uint32_t kCachedFlag = 1;
constexpr uint32_t kReferencedFlag = 2;
constexpr uint32_t kPinIncrement = 4;
// Bounds the duration of an insertion when all blocks are in use.
constexpr int kMaxClockStepCount = 512;

}  // namespace

void IndexCache::Releaser::operator()(const char* bytes) const {
  if (slot != nullptr) {
    slot->state_.fetch_sub(kPinIncrement, std::memory_order_release);
  } else {
    delete[] bytes;
  }
}

IndexCache::Handle IndexCache::Find(Slot& slot) {
  const uint32_t state = slot.state_.fetch_add(kPinIncrement, std::memory_order_acquire);
  if ((state & kCachedFlag) == 0) {
    slot.state_.fetch_sub(kPinIncrement, std::memory_order_relaxed);
    return nullptr;
  }
  if ((state & kReferencedFlag) == 0) slot.state_ |= kReferencedFlag;
  return {slot.bytes_.get(), {&slot}};
}

IndexCache::Handle IndexCache::Insert(Slot& slot, std::unique_ptr<char[]> bytes, size_t size) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock.owns_lock() || (slot.state_ & kCachedFlag) != 0) return Handle(bytes.release());
  for (int step_count = 0; GetUsedSize() + size > capacity_; ++step_count) {
    if (entries_.empty() || step_count == kMaxClockStepCount) return Handle(bytes.release());
    clock_hand_ = (clock_hand_ + 1) % entries_.size();
    std::atomic<uint32_t>& state = entries_[clock_hand_].slot->state_;
    if (uint32_t unused_state = kCachedFlag; state.compare_exchange_strong(unused_state, 0)) {
      EraseEntry(clock_hand_);
    } else {
      state &= ~kReferencedFlag;
    }
  }
  slot.bytes_ = std::move(bytes);
  slot.entry_index_ = entries_.size();
  entries_.push_back({&slot, size});
  cached_size_ += size;
  slot.state_ += kCachedFlag + kPinIncrement;
  return {slot.bytes_.get(), {&slot}};
}

void IndexCache::Remove(Slot& slot) {
  const std::lock_guard lock(mutex_);
  if ((slot.state_.exchange(0) & kCachedFlag) != 0) EraseEntry(slot.entry_index_);
}

double IndexCache::GetUtilization() const {
  return static_cast<double>(GetUsedSize()) / static_cast<double>(capacity_);
}

size_t IndexCache::GetUsedSize() const {
  return cached_size_ + std::min<size_t>(resident_size_, capacity_ / 4 * 3);
}

void IndexCache::EraseEntry(size_t index) {
  entries_[index].slot->bytes_.reset();
  cached_size_ -= entries_[index].size;
  entries_[index] = entries_.back();
  entries_[index].slot->entry_index_ = index;
  entries_.pop_back();
}

}  // namespace twinleaf::storage

#include "transaction/participant/lock_reporter.h"

#include <algorithm>
#include <cstddef>
#include <string>
#include <utility>

#include "topology/lock_report.pb.h"
#include "transaction/participant/shard_state.h"
#include "transaction/protocol/transaction_number.h"

namespace twinleaf::transaction {
namespace {

using topology::BranchReport;
using topology::LockDescription;

// These bound the size of a report, and the time for which it occupies the shard's loop.
constexpr size_t kMaxLockCountPerBranch = 1000;
constexpr size_t kMaxLockCountPerReport = 10'000;
constexpr int kMaxBlockerCount = 16;
constexpr size_t kMaxKeySize = 256;
constexpr size_t kMaxRecordedDeadlockCount = 100;

LockDescription DescribeKeyLock(const std::string& key, access::LockMode mode) {
  LockDescription description;
  description.set_key(key.substr(0, kMaxKeySize));
  description.set_is_shared(mode == access::LockMode::kShared);
  return description;
}

LockDescription DescribeRangeLock(const LockedRange& range) {
  LockDescription description = DescribeKeyLock(range.keys.begin, range.mode);
  const bool is_single_key = range.keys.end == range.keys.begin + '\0';
  if (!is_single_key) description.set_range_end(range.keys.end.substr(0, kMaxKeySize));
  return description;
}

LockDescription DescribeAwaitedLock(const LockOwner& waiter) {
  if (waiter.awaited_lock->is_owner_lock() && waiter.blocked_request != nullptr) {
    return DescribeRangeLock(*waiter.blocked_request);
  }
  if (const Lock* lock = waiter.unwritten_lock) return DescribeKeyLock(lock->key, lock->mode);
  return DescribeKeyLock(waiter.awaited_lock->key, waiter.awaited_mode);
}

LockDescription DescribeBlockingLock(const LockOwner& waiter, const LockOwner& blocker) {
  const Lock& awaited = *waiter.awaited_lock;
  if (!awaited.is_owner_lock() || waiter.blocked_request == nullptr) {
    return DescribeKeyLock(awaited.key, awaited.mode);
  }
  const KeyRange& keys = waiter.blocked_request->keys;
  for (size_t i = 0; i < std::min(blocker.held_ranges.size(), kMaxLockCountPerBranch); ++i) {
    const LockedRange& range = blocker.held_ranges[i];
    if (range.keys.Contains(keys.begin) || keys.Contains(range.keys.begin))
      return DescribeRangeLock(range);
  }
  for (size_t i = 0; i < std::min(blocker.held_locks.size(), kMaxLockCountPerBranch); ++i) {
    const Lock& lock = *blocker.held_locks[i];
    if (keys.Contains(lock.key)) return DescribeKeyLock(lock.key, lock.mode);
  }
  return DescribeRangeLock(blocker.blocked_request ? *blocker.blocked_request
                                                   : *waiter.blocked_request);
}

// Returns whether `report` has all blockers.
bool AddWait(const Branch& branch, BranchReport& report) {
  *report.mutable_awaited_lock() = DescribeAwaitedLock(branch);
  for (const LockOwner* holder : branch.awaited_lock->holders) {
    if (holder == &branch) continue;
    if (report.blockers_size() == kMaxBlockerCount) return false;
    BranchReport::Blocker& blocker = *report.add_blockers();
    blocker.set_transaction_number(MakeTransactionNumber(static_cast<const Branch*>(holder)->id));
    *blocker.mutable_lock() = DescribeBlockingLock(branch, *holder);
  }
  return true;
}

// Returns how many locks it has added, at most `max_count`.
size_t AddHeldLocks(const Branch& branch, size_t max_count, BranchReport& report) {
  const size_t range_count = std::min(branch.held_ranges.size(), max_count);
  const size_t key_count = std::min(branch.held_locks.size(), max_count - range_count);
  for (size_t i = 0; i < range_count; ++i) {
    *report.add_held_locks() = DescribeRangeLock(branch.held_ranges[i]);
  }
  for (size_t i = 0; i < key_count; ++i) {
    *report.add_held_locks() =
        DescribeKeyLock(branch.held_locks[i]->key, branch.held_locks[i]->mode);
  }
  return range_count + key_count;
}

}  // namespace

void RecordDeadlock(ShardState& shard, const Branch& victim) {
  if (shard.recent_deadlocks.size() == kMaxRecordedDeadlockCount)
    shard.recent_deadlocks.pop_front();
  BranchReport report;
  report.set_transaction_number(MakeTransactionNumber(victim.id));
  report.set_partition_id(victim.partition->id());
  AddWait(victim, report);
  shard.recent_deadlocks.emplace_back(shard.environment.clock->GetMonotonicTime(),
                                      std::move(report));
}

LockReporter::LockReporter(const ShardState* shard) : shard_(shard) {
  shard->transport->SetHandler(rpc::Service::kMonitoring,
                               [this](const rpc::Message& message) { HandleQuery(message); });
}

void LockReporter::HandleQuery(const rpc::Message& message) const {
  topology::LockQuery query;
  if (!query.ParseFromArray(message.payload.data(), message.payload.size())) return;
  topology::LockReport report;
  report.set_request_id(query.request_id());
  if (query.lists_deadlocks()) {
    const MonotonicTime now = shard_->environment.clock->GetMonotonicTime();
    for (const auto& [time, victim] : shard_->recent_deadlocks) {
      topology::DeadlockReport& deadlock = *report.add_deadlocks();
      *deadlock.mutable_victim() = victim;
      deadlock.set_age_microseconds((now - time) / std::chrono::microseconds(1));
    }
    return shard_->transport->SendProtobuf(message.sender, rpc::Service::kMonitoring, report);
  }
  size_t remaining_lock_count = kMaxLockCountPerReport;
  for (const BranchPointer& branch : shard_->branches.ListAll()) {
    BranchReport& entry = *report.add_branches();
    entry.set_transaction_number(MakeTransactionNumber(branch->id));
    entry.set_partition_id(branch->partition->id());
    entry.set_is_prepared(branch->is_prepared());
    entry.set_lock_count(branch->held_locks.size() + branch->held_ranges.size());
    entry.set_write_count(branch->writes != nullptr ? branch->writes->size() : 0);
    if (branch->awaited_lock != nullptr && !AddWait(*branch, entry)) report.set_is_truncated(true);
    if (!query.lists_held_locks()) continue;
    const size_t count =
        AddHeldLocks(*branch, std::min(remaining_lock_count, kMaxLockCountPerBranch), entry);
    remaining_lock_count -= count;
    if (count < entry.lock_count()) report.set_is_truncated(true);
  }
  shard_->transport->SendProtobuf(message.sender, rpc::Service::kMonitoring, report);
}

}  // namespace twinleaf::transaction

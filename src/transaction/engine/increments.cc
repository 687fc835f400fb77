#include "transaction/engine/increments.h"

#include <absl/numeric/int128.h>

#include <algorithm>

#include "storage/write_batch.h"
#include "transaction/engine/partition.h"

namespace twinleaf::transaction {
namespace {

using access::Increment;

// A stored format: prepare records contain operands.
std::string EncodeOperand(const Increment& increment) {
  std::string operand;
  ByteWriter writer(&operand);
  writer.WriteVarint(increment.field);
  writer.WriteFixed(increment.amount);
  writer.WriteFixed(increment.min_result);
  writer.WriteFixed(increment.max_result);
  return operand;
}

Increment DecodeOperand(std::string_view operand) {
  ByteReader reader(operand);
  return {static_cast<uint32_t>(reader.ReadVarint()), reader.ReadFixed<int64_t>(),
          reader.ReadFixed<int64_t>(), reader.ReadFixed<int64_t>()};
}

// The values that one field can have, and those that the increments of it allow.
class FieldRange {
 public:
  explicit FieldRange(int64_t value) : lowest_(value), highest_(value) {}

  // An increment has its lowest result after all decreases, and its highest after all increases.
  void Add(const Increment& increment) {
    const int64_t decrease = std::min<int64_t>(increment.amount, 0);
    const int64_t increase = std::max<int64_t>(increment.amount, 0);
    lowest_ += decrease;
    highest_ += increase;
    lowest_allowed_ = std::max(lowest_allowed_, absl::int128(increment.min_result) - increase);
    highest_allowed_ = std::min(highest_allowed_, absl::int128(increment.max_result) - decrease);
  }

  bool IsAllowed() const { return lowest_ >= lowest_allowed_ && highest_ <= highest_allowed_; }

 private:
  absl::int128 lowest_;
  absl::int128 highest_;
  absl::int128 lowest_allowed_ = absl::Int128Min();
  absl::int128 highest_allowed_ = absl::Int128Max();
};

}  // namespace

bool CanAdmitIncrements(const Lock& lock, std::span<LockOwner* const> holders,
                        std::span<const Increment> increments, const access::FieldCodec& codec) {
  return std::ranges::all_of(increments, [&](const Increment& increment) {
    const std::optional<int64_t> value = codec.get_field(*lock.value, increment.field);
    if (!value) return false;
    FieldRange range(*value);
    range.Add(increment);
    for (const LockOwner* holder : holders) {
      for (const Branch::PendingIncrement& other : static_cast<const Branch*>(holder)->increments) {
        if (other.lock == &lock && other.field == increment.field) range.Add(other);
      }
    }
    return range.IsAllowed();
  });
}

bool HasIncrements(const Branch& branch, std::string_view key) {
  return std::ranges::any_of(branch.increments,
                             [&](const auto& increment) { return increment.lock->key == key; });
}

void ConvertIncrements(Branch& branch, std::string_view key, const access::FieldCodec& codec) {
  std::erase_if(branch.increments, [&](const Branch::PendingIncrement& increment) {
    Lock& lock = *increment.lock;
    if (lock.key != key || lock.mode != access::LockMode::kExclusive) return false;
    codec.add_to_field(increment.field, increment.amount, &*lock.value);
    branch.Write(key, *lock.value, increment.call_number);
    // A rollback to a savepoint after the increment must keep the write.
    auto& log = branch.undo_log;
    const auto last = std::prev(log.end());
    std::rotate(std::ranges::upper_bound(log.begin(), last, increment.call_number, {},
                                         &Branch::UndoEntry::call_number),
                last, log.end());
    return true;
  });
}

std::string EncodeIncrements(const Branch& branch) {
  std::string batch;
  for (const Branch::PendingIncrement& increment : branch.increments) {
    storage::AppendMutation(
        {storage::Mutation::Kind::kPut, increment.lock->key, EncodeOperand(increment)}, &batch);
  }
  return batch;
}

void RestoreIncrements(Branch& branch, std::string_view batch) {
  LockTable& locks = branch.partition->locks();
  storage::VisitMutations(batch, [&](const storage::Mutation& mutation) {
    locks.Acquire(branch, mutation.key, access::LockMode::kIncrement, access::LockWait::kNoWait);
    branch.increments.push_back({DecodeOperand(mutation.value), locks.FindLock(mutation.key)});
  });
}

void CommitIncrements(const Branch& branch, const access::FieldCodec& codec, std::string* batch) {
  for (const Branch::PendingIncrement& increment : branch.increments) {
    if (increment.amount == 0) continue;
    Lock& lock = *increment.lock;
    codec.add_to_field(increment.field, increment.amount, &*lock.value);
    storage::AppendMutation({storage::Mutation::Kind::kPut, lock.key, *lock.value}, batch);
  }
}

void ApplyOperand(std::string_view operand, const access::FieldCodec& codec, std::string* value) {
  const Increment increment = DecodeOperand(operand);
  codec.add_to_field(increment.field, increment.amount, value);
}

}  // namespace twinleaf::transaction

#include "transaction/engine/increments.h"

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

}  // namespace

bool CanAdmitIncrements(Lock& lock, std::span<const Increment> increments,
                        const access::FieldCodec& codec, bool counts_others) {
  return std::ranges::all_of(increments, [&](const Increment& increment) {
    const std::optional<int64_t> value = codec.get_field(*lock.value, increment.field);
    FieldRange range =
        counts_others ? lock.GetFieldRange(increment.field) : FieldRange(increment.field);
    range.Add(increment);
    return value && range.AllowsValue(*value);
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
    lock.GetFieldRange(increment.field).Remove(increment);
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
    branch.AddIncrement({DecodeOperand(mutation.value), locks.FindLock(mutation.key)});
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

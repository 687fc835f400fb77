#include "transaction/participant/escrow/escrow_table.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/write_batch.h"
#include "transaction/participant/escrow/increments.h"

namespace twinleaf::transaction {

using access::Increment;

bool Counter::CanAdmitIncrements(std::span<const Increment> increments,
                                 const access::FieldCodec& codec, bool counts_others) {
  TL_CHECK(value.has_value());
  return std::ranges::all_of(increments, [&](const Increment& increment) {
    const std::optional<int64_t> number = codec.get_field(*value, increment.field);
    FieldRange range = counts_others ? GetFieldRange(increment.field) : FieldRange(increment.field);
    range.Add(increment);
    return number && range.AllowsValue(*number);
  });
}

bool Counter::CanMatch(std::span<const Increment> increments, const access::FieldCodec& codec) {
  TL_CHECK(value.has_value());
  return std::ranges::all_of(increments, [&](const Increment& increment) {
    const std::optional<int64_t> number = codec.get_field(*value, increment.field);
    return !number || GetFieldRange(increment.field).CanMatch(*number, increment);
  });
}

FieldRange& Counter::GetFieldRange(uint32_t field) {
  const auto range = std::ranges::find(field_ranges, field, &FieldRange::field);
  return range != field_ranges.end() ? *range : field_ranges.emplace_back(field);
}

bool EscrowAccount::HasIncrements(std::string_view key) const {
  return std::ranges::any_of(increments_,
                             [&](const auto& increment) { return increment.counter->key == key; });
}

std::string EscrowAccount::EncodeIncrements() const {
  std::string batch;
  for (const PendingIncrement& increment : increments_) {
    storage::AppendMutation(
        {storage::Mutation::Kind::kPut, increment.counter->key, EncodeOperand(increment)}, &batch);
  }
  return batch;
}

void EscrowAccount::CommitIncrements(const access::FieldCodec& codec, std::string* batch) const {
  for (const PendingIncrement& increment : increments_) {
    if (increment.amount == 0) continue;
    Counter& counter = *increment.counter;
    TL_CHECK(counter.value.has_value());
    codec.add_to_field(increment.field, increment.amount, &*counter.value);
    storage::AppendMutation({storage::Mutation::Kind::kPut, counter.key, *counter.value}, batch);
  }
}

void EscrowAccount::ReportCalls(uint64_t last_dependent_call_number) {
  for (const IncrementCall& call : calls_) {
    IncrementHistory& history = call.program->increment_history;
    call.call_number <= last_dependent_call_number ? history.RecordDependency()
                                                   : history.RecordIndependentCommit();
  }
  calls_.clear();
}

Counter& EscrowTable::PinCounter(EscrowAccount& account, std::string_view key) {
  TL_CHECK(account.pinned_counter_ == nullptr);
  auto entry = counters_.find(key);
  if (entry == counters_.end()) {
    auto counter = std::make_unique<Counter>();
    counter->key = key;
    const std::string_view stored_key = counter->key;
    entry = counters_.emplace(stored_key, std::move(counter)).first;
  }
  account.pinned_counter_ = entry->second.get();
  ++account.pinned_counter_->reference_count;
  return *account.pinned_counter_;
}

void EscrowTable::UnpinCounter(EscrowAccount& account) {
  if (Counter* counter = std::exchange(account.pinned_counter_, nullptr)) ReleaseCounter(*counter);
}

void EscrowTable::AddIncrement(EscrowAccount& account, const Increment& increment,
                               uint64_t call_number) {
  Counter* counter = account.pinned_counter_;
  TL_CHECK(counter != nullptr);
  account.increments_.push_back({increment, counter, call_number});
  counter->GetFieldRange(increment.field).Add(increment);
  ++counter->reference_count;
}

void EscrowTable::RestoreIncrements(EscrowAccount& account, std::string_view batch) {
  storage::VisitMutations(batch, [&](const storage::Mutation& mutation) {
    PinCounter(account, mutation.key);
    AddIncrement(account, DecodeOperand(mutation.value), 0);
    UnpinCounter(account);
  });
}

Lsn EscrowTable::ConvertIncrements(EscrowAccount& account, std::string_view key,
                                   const access::FieldCodec& codec,
                                   absl::FunctionRef<void(std::string_view, uint64_t)> write) {
  Lsn lsn = 0;
  std::erase_if(account.increments_, [&](const EscrowAccount::PendingIncrement& increment) {
    Counter& counter = *increment.counter;
    if (counter.key != key) return false;
    TL_CHECK(counter.value.has_value());
    lsn = counter.value_lsn;
    codec.add_to_field(increment.field, increment.amount, &*counter.value);
    write(*counter.value, increment.call_number);
    RemoveIncrement(increment);
    return true;
  });
  TL_CHECK(!counters_.contains(key), "another transaction uses an exclusively locked counter");
  return lsn;
}

void EscrowTable::UndoCalls(EscrowAccount& account, uint64_t first_call_number) {
  for (auto& increments = account.increments_;
       !increments.empty() && increments.back().call_number >= first_call_number;
       increments.pop_back()) {
    RemoveIncrement(increments.back());
  }
}

void EscrowTable::ReleaseAll(EscrowAccount& account) {
  UndoCalls(account, 0);
  UnpinCounter(account);
}

void EscrowTable::RemoveIncrement(const EscrowAccount::PendingIncrement& increment) {
  increment.counter->GetFieldRange(increment.field).Remove(increment);
  ReleaseCounter(*increment.counter);
}

void EscrowTable::ReleaseCounter(Counter& counter) {
  TL_CHECK(counter.reference_count > 0);
  if (--counter.reference_count == 0) counters_.erase(counters_.find(counter.key));
}

}  // namespace twinleaf::transaction

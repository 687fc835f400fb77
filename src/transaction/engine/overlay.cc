#include "transaction/engine/overlay.h"

#include <utility>

#include "base/check.h"
#include "storage/write_batch.h"

namespace twinleaf::transaction {

void WriteSet::SetState(State state) {
  state_.store(state, std::memory_order_release);
  if (!IsFinal()) return;
  for (Task& waiter : std::exchange(waiters_, {})) waiter();
}

void WriteSet::Commit(Timestamp commit_timestamp) {
  TL_CHECK(commit_timestamp >= timestamp(), "commit_timestamp is {}, but the prepare has {}",
           commit_timestamp, timestamp());
  timestamp_.store(commit_timestamp, std::memory_order_relaxed);
  SetState(State::kCommitted);
}

void WriteSet::AddWaiter(Task waiter) {
  if (IsFinal()) {
    waiter();
  } else {
    waiters_.push_back(std::move(waiter));
  }
}

void Overlay::Add(WriteSet* write_set, bool may_precede_reader) {
  storage::VisitMutations(write_set->batch(), [&](const storage::Mutation& mutation) {
    Version version{std::nullopt, write_set, may_precede_reader};
    if (mutation.kind == storage::Mutation::Kind::kPut) version.value = mutation.value;
    versions_.insert({mutation.key, version});
  });
  storage::VisitMutations(write_set->increments, [&](const storage::Mutation& mutation) {
    versions_.insert({mutation.key, {mutation.value, write_set, may_precede_reader, true}});
  });
}

void Overlay::Remove(const WriteSet* write_set) {
  const auto remove = [&](const storage::Mutation& mutation) {
    auto entry = versions_.lower_bound(mutation.key);
    while (entry->second.write_set != write_set) ++entry;
    versions_.erase(entry);
  };
  storage::VisitMutations(write_set->batch(), remove);
  storage::VisitMutations(write_set->increments, remove);
}

}  // namespace twinleaf::transaction

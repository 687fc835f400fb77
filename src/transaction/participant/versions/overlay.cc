#include "transaction/participant/versions/overlay.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/write_batch.h"

namespace twinleaf::transaction {
namespace {

std::optional<std::string_view> GetValue(const storage::Mutation& mutation) {
  if (mutation.kind != storage::Mutation::Kind::kPut) return std::nullopt;
  return mutation.value;
}

}  // namespace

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

void WriteSet::BuildIndex() {
  Index::sequence_type entries;
  storage::VisitMutations(batch_, [&](const storage::Mutation& mutation) {
    entries.emplace_back(mutation.key, GetValue(mutation));
  });
  // The last mutation of a key comes first, and so is the one that is kept.
  std::ranges::reverse(entries);
  std::ranges::stable_sort(entries, {}, &Index::value_type::first);
  entries.erase(std::ranges::unique(entries, {}, &Index::value_type::first).begin(), entries.end());
  index_.adopt_sequence(boost::container::ordered_unique_range, std::move(entries));
}

void Overlay::Add(WriteSet* write_set, bool may_precede_reader) {
  Version version{.write_set = write_set,
                  .may_precede_reader = may_precede_reader,
                  .sequence_number = next_sequence_number_++};
  const auto add = [&](const storage::Mutation& mutation) {
    version.value = GetValue(mutation);
    versions_.insert({mutation.key, version});
  };
  if (write_set->spilled_runs != nullptr) {
    spilled_sets_.push_back(version);
  } else if (write_set->index().empty()) {
    storage::VisitMutations(write_set->batch(), add);
  } else {
    indexed_sets_.push_back(version);
  }
  version.is_increment = true;
  storage::VisitMutations(write_set->increments, add);
}

Overlay::Versions Overlay::CollectVersions(std::string_view key,
                                           std::vector<Version> versions) const {
  for (auto [entry, end] = versions_.equal_range(key); entry != end; ++entry)
    versions.push_back(entry->second);
  for (const Version& set : indexed_sets_) {
    const WriteSet::Index& index = set.write_set->index();
    if (const auto entry = index.find(key); entry != index.end())
      versions.emplace_back(set).value = entry->second;
  }
  std::ranges::stable_sort(versions, std::greater(), [&](const Version& version) {
    return next_sequence_number_ - version.sequence_number;
  });
  Versions result;
  for (const Version& version : versions) result.insert({key, version});
  return result;
}

void Overlay::Remove(const WriteSet* write_set) {
  const auto remove = [&](const storage::Mutation& mutation) {
    auto entry = versions_.lower_bound(mutation.key);
    while (entry->second.write_set != write_set) ++entry;
    versions_.erase(entry);
  };
  const bool is_spilled = write_set->spilled_runs != nullptr;
  if (!is_spilled && write_set->index().empty()) {
    storage::VisitMutations(write_set->batch(), remove);
  } else {
    std::erase_if(is_spilled ? spilled_sets_ : indexed_sets_,
                  [&](const Version& set) { return set.write_set == write_set; });
  }
  storage::VisitMutations(write_set->increments, remove);
}

}  // namespace twinleaf::transaction

#include "transaction/participant/versions/snapshot.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.h"

namespace twinleaf::transaction {
namespace {

// Returns whether a reader with `visibility` can ever see `write_set`. A set that it would skip now
// must stay invisible when it commits during the read.
bool CanBecomeVisible(const WriteSet& write_set, Visibility visibility) {
  switch (visibility.kind) {
    case Visibility::Kind::kSnapshot:
      return write_set.timestamp() <= visibility.timestamp;
    case Visibility::Kind::kTimestamp:
      return write_set.timestamp() <= visibility.timestamp ||
             write_set.state() >= WriteSet::State::kPrepared;
    case Visibility::Kind::kLatest:
      return write_set.state() != WriteSet::State::kPreparing ||
             &write_set == visibility.assumed_set;
  }
  return true;
}

bool CanCommitAbove(const WriteSet& write_set, Timestamp timestamp) {
  const WriteSet::State state = write_set.state();
  return state == WriteSet::State::kPreparing || state == WriteSet::State::kPrepared ||
         (state != WriteSet::State::kAborted && write_set.timestamp() > timestamp);
}

}  // namespace

void Snapshot::Pin(const std::shared_ptr<Partition>& partition, Timestamp history_start) {
  TL_CHECK(!is_sealed_);
  const auto [entry, is_new] = partitions_.try_emplace(partition->id());
  if (!is_new) return;
  PinnedPartition& pinned = entry->second;
  pinned.partition = partition;
  pinned.minimum_versions = partition->schema_versions().minimum_versions();
  pinned.max_applied_timestamp = partition->versions().max_applied_timestamp();
  if (partition->versions().max_applied_timestamp() > history_start) {
    std::ranges::copy_if(
        partition->versions().history(), std::back_inserter(pinned.write_sets),
        [&](const auto& write_set) { return write_set->timestamp() > history_start; });
  }
  std::ranges::copy(partition->versions().write_sets(), std::back_inserter(pinned.write_sets));
  for (const auto& write_set : pinned.write_sets) {
    if (write_set->state() == WriteSet::State::kPrepared) {
      pinned.uncertain_sets.push_back(write_set.get());
    }
  }
  partition->versions().AddSubscriber(&pinned.write_sets);
}

void Snapshot::PinPastState(const std::shared_ptr<Partition>& partition, PastState state,
                            std::shared_ptr<const MinimumSchemaVersions> minimum_versions) {
  TL_CHECK(!is_sealed_);
  PinnedPartition& pinned = partitions_[partition->id()];
  pinned.partition = partition;
  pinned.past_rows = std::move(state.rows);
  pinned.minimum_versions = pinned.sealed_minimum_versions = std::move(minimum_versions);
  pinned.write_sets = std::move(state.write_sets);
  std::ranges::copy(partition->versions().write_sets(), std::back_inserter(pinned.write_sets));
}

void Snapshot::RemoveUncertainSets(absl::FunctionRef<bool(const WriteSet&)> is_certain) {
  TL_CHECK(!is_sealed_);
  for (auto& [id, pinned] : partitions_) {
    std::erase_if(pinned.uncertain_sets, [&](const WriteSet* set) { return is_certain(*set); });
  }
}

bool Snapshot::HasRowsAfter(Timestamp timestamp) const {
  return std::ranges::any_of(partitions_, [timestamp](const auto& entry) {
    const PinnedPartition& pinned = entry.second;
    // The inherited ceiling only bounds the timestamps of the rows.
    return pinned.max_applied_timestamp >
           std::max(timestamp, pinned.partition->limits().inherited_ceiling());
  });
}

void Snapshot::Seal(Visibility visibility, bool is_partial) {
  TL_CHECK(!is_sealed_);
  TL_CHECK(visibility.kind != Visibility::Kind::kSnapshot || !HasRowsAfter(visibility.timestamp),
           "a partition has rows above the snapshot's timestamp {}", visibility.timestamp);
  Unsubscribe();
  is_sealed_ = true;
  visibility_ = visibility;
  for (auto& [id, pinned] : partitions_) {
    if (pinned.past_rows == nullptr) {
      pinned.sealed_minimum_versions = pinned.partition->schema_versions().minimum_versions();
    }
    // Both lists are in the same order.
    auto next_uncertain = pinned.uncertain_sets.begin();
    for (const auto& write_set : pinned.write_sets) {
      const bool is_uncertain =
          next_uncertain != pinned.uncertain_sets.end() && *next_uncertain == write_set.get();
      if (is_uncertain) ++next_uncertain;
      const bool may_precede_reader = is_partial && is_uncertain;
      if (may_precede_reader || CanBecomeVisible(*write_set, visibility)) {
        pinned.overlay.Add(write_set.get(), may_precede_reader);
        can_conflict_ |= (may_precede_reader || visibility.kind == Visibility::Kind::kTimestamp) &&
                         CanCommitAbove(*write_set, visibility.timestamp);
      }
    }
  }
}

RowView Snapshot::CreateView(PartitionId partition, storage::ReadMode mode,
                             const WriteBuffer* own_writes, ReadController* controller) const {
  TL_CHECK(is_sealed_);
  const PinnedPartition& pinned = partitions_.at(partition);
  storage::RowReader* rows = (pinned.past_rows != nullptr ? pinned.past_rows : rows_).get();
  return {{partition, rows, mode, &pinned.overlay, own_writes}, visibility_, controller};
}

void Snapshot::Unsubscribe() {
  if (is_sealed_) return;
  for (auto& [id, pinned] : partitions_) {
    pinned.partition->versions().RemoveSubscriber(&pinned.write_sets);
  }
}

}  // namespace twinleaf::transaction

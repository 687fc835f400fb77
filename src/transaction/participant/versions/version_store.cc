#include "transaction/participant/versions/version_store.h"

#include <utility>

#include "base/check.h"

namespace twinleaf::transaction {
namespace {

constexpr size_t kHistoryLength = 32;
constexpr size_t kMaxHistoryBatchSize = 2 << 10;

}  // namespace

void VersionStore::AddWriteSet(const std::shared_ptr<WriteSet>& write_set) {
  write_set->position = write_sets_.insert(write_sets_.end(), write_set);
  overlay_.Add(write_set.get());
  for (auto* subscriber : subscribers_) subscriber->push_back(write_set);
}

void VersionStore::RemoveWriteSet(const WriteSet& write_set) {
  TL_CHECK(write_set.IsFinal(), "an undecided write set is removed");
  overlay_.Remove(&write_set);
  write_sets_.erase(write_set.position);
}

void VersionStore::CommitWriteSet(WriteSet& write_set, Timestamp timestamp) {
  max_decided_timestamp_ = std::max(max_decided_timestamp_, timestamp);
  write_set.Commit(timestamp);
}

void VersionStore::StartApplying(const WriteSet& write_set) {
  max_applied_timestamp_ = std::max(max_applied_timestamp_, write_set.timestamp());
  history_start_ = std::max(history_start_, write_set.timestamp());
}

std::shared_ptr<WriteSet> VersionStore::FindPendingSet(Lsn lsn) const {
  const auto record = std::ranges::lower_bound(pending_records_, lsn, {}, &PendingRecord::lsn);
  return record != pending_records_.end() && record->lsn == lsn ? record->write_set : nullptr;
}

void VersionStore::HandleCommitted(Lsn lsn) {
  for (; !pending_records_.empty() && pending_records_.front().lsn <= lsn;
       pending_records_.pop_front()) {
    PendingRecord& record = pending_records_.front();
    WriteSet& write_set = *record.write_set;
    if (record.type == RecordType::kPrepare) {
      if (!write_set.IsFinal()) write_set.SetState(WriteSet::State::kPrepared);
    } else if (record.type == RecordType::kStagedCommit) {
      CommitWriteSet(write_set, write_set.timestamp());
    } else {
      write_set.SetState(WriteSet::State::kCommitted);
      RemoveWriteSet(write_set);
      AddToHistory(std::move(record.write_set));
    }
  }
}

void VersionStore::Stop() {
  for (const auto& write_set : write_sets_) {
    if (!write_set->IsFinal()) write_set->SetState(WriteSet::State::kUnknown);
  }
}

void VersionStore::AddToHistory(std::shared_ptr<WriteSet> write_set) {
  max_applied_timestamp_ = std::max(max_applied_timestamp_, write_set->timestamp());
  if (write_set->batch().size() > kMaxHistoryBatchSize || write_set->spilled_runs != nullptr) {
    history_start_ = std::max(history_start_, write_set->timestamp());
    return;
  }
  if (history_.size() == kHistoryLength) {
    history_start_ = std::max(history_start_, history_.front()->timestamp());
    history_.pop_front();
  }
  history_.push_back(std::move(write_set));
}

}  // namespace twinleaf::transaction

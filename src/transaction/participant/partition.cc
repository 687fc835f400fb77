#include "transaction/participant/partition.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"
#include "base/errors.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// Only reads at a new timestamp gain from a long lead. Without one in the last 10 s, the ceiling
// leads by less than a failover takes anyway.
constexpr Timestamp kLongLead = kMaxCeilingLead / 1us;
constexpr Timestamp kShortLead = 30ms / 1us;
constexpr Timestamp kLongLeadPeriod = 10s / 1us;
// Longer than the removal of a failed replica takes, so that it causes a delay and no errors.
constexpr int kMaxStalledTickCount = CountTicks(5s);
constexpr int kMaxDeletionTickCount = CountTicks(5s);
constexpr size_t kMaxIdleRecordCapacity = 16 << 10;
constexpr size_t kHistoryLength = 32;
constexpr size_t kMaxHistoryBatchSize = 2 << 10;

}  // namespace

Partition::Partition(PartitionId id, Epoch epoch, replication::ReplicatedLog* log,
                     storage::RowStore* store, const HybridClock* clock)
    : id_(id),
      start_epoch_(epoch),
      epoch_(epoch),
      log_(log),
      store_(store),
      clock_(clock),
      change_logs_(metadata()) {
  ceiling_ = FindMetadata<Timestamp>(metadata(), MetadataKey(MetadataKind::kCeiling)).value_or(0);
  inherited_ceiling_ = ceiling_;
  committed_ceiling_ = ceiling_;
  history_start_ = ceiling_;
  max_applied_timestamp_ = ceiling_;
  auto minimum_versions = std::make_shared<MinimumSchemaVersions>();
  VisitMetadata<TableId, uint64_t>(
      metadata(), MetadataKind::kSchemaVersionBarrier,
      [&](TableId table_id, uint64_t version) { minimum_versions->emplace(table_id, version); });
  minimum_versions_ = std::move(minimum_versions);
}

Status Partition::CheckSchemaBarriers(std::span<const access::TableVersion> tables) const {
  for (const access::TableVersion& table : tables) {
    const auto fence = minimum_versions_->find(table.table_id);
    if (fence != minimum_versions_->end() && table.version < fence->second) {
      return MakeError(errors::kStaleSchema, "table {} has version {}, but partition {} needs {}",
                       table.table_id, table.version, id_, fence->second);
    }
  }
  return OkStatus();
}

void Partition::RaiseSchemaBarrier(access::TableVersion minimum,
                                   const SchemaVersionBarrier& request) {
  auto minimum_versions = std::make_shared<MinimumSchemaVersions>(*minimum_versions_);
  uint64_t& version = (*minimum_versions)[minimum.table_id];
  std::string metadata;
  if (minimum.version > version) change_logs_.EndLog(minimum.table_id, &metadata);
  if (minimum.version >= version && !request.change_log.key_prefix.empty()) {
    change_logs_.StartLog(minimum.table_id, request.change_log, &metadata);
  }
  // A forced copy can have missed the end of a log.
  for (const SchemaVersionBarrier::Range& range : request.obsolete_ranges) {
    change_logs_.EndLogsInRange(range, &metadata);
  }
  version = std::max(version, minimum.version);
  PutMetadata(MetadataKey(MetadataKind::kSchemaVersionBarrier, minimum.table_id), version,
              &metadata);
  Append({}, metadata, 0, Urgency::kImmediate);
  minimum_versions_ = std::move(minimum_versions);
}

void Partition::AddWriteSet(const std::shared_ptr<WriteSet>& write_set) {
  write_set->position = write_sets_.insert(write_sets_.end(), write_set);
  overlay_.Add(write_set.get());
  for (auto* subscriber : write_set_subscribers) subscriber->push_back(write_set);
}

void Partition::RemoveWriteSet(const WriteSet& write_set) {
  TL_CHECK(write_set.IsFinal(), "partition {}", id_);
  overlay_.Remove(&write_set);
  write_sets_.erase(write_set.position);
}

void Partition::CommitWriteSet(WriteSet& write_set, Timestamp timestamp) {
  max_decided_timestamp_ = std::max(max_decided_timestamp_, timestamp);
  write_set.Commit(timestamp);
}

void Partition::StartApplying(const WriteSet& write_set) {
  max_applied_timestamp_ = std::max(max_applied_timestamp_, write_set.timestamp());
  history_start_ = std::max(history_start_, write_set.timestamp());
}

bool Partition::AdmitWriter(size_t reserve_size) {
  if (!store_->IsWriteStalled()) {
    stalled_write_size_.reset();
    return true;
  }
  stalled_write_size_ = stalled_write_size_.value_or(0);
  return stalled_write_size_ < reserve_size;
}

Lsn Partition::Append(std::string_view rows, std::string_view metadata, Timestamp timestamp,
                      Urgency urgency, std::shared_ptr<WriteSet> write_set) {
  TL_CHECK(is_writable_, "partition {}", id_);
  max_appended_timestamp_ = std::max(max_appended_timestamp_, timestamp);
  const bool raises_ceiling = timestamp != 0 && IsNearCeiling(timestamp);
  if (raises_ceiling) {
    ceiling_ = std::max(clock_->latest(), timestamp) + GetCeilingLead(timestamp);
    PutMetadata(MetadataKey(MetadataKind::kCeiling), ceiling_, &next_record_);
  }
  TL_CHECK(timestamp <= ceiling_, "partition {}: {} is above {}", id_, timestamp, ceiling_);
  next_record_.append(rows).append(metadata);
  if (stalled_write_size_) *stalled_write_size_ += next_record_.size();
  last_lsn_ = urgency == Urgency::kLazy ? log_->AppendLazily(id_, next_record_)
                                        : log_->Append(id_, next_record_);
  if (urgency == Urgency::kImmediate) last_immediate_lsn_ = last_lsn_;
  next_record_.clear();
  if (next_record_.capacity() > kMaxIdleRecordCapacity) next_record_.shrink_to_fit();
  deletion_tick_count_ = 0;
  if (raises_ceiling) ceiling_lsn_ = last_lsn_;
  const bool is_prepare = write_set && write_set->state() == WriteSet::State::kPreparing;
  const bool is_applied_later = write_set && write_set->state() == WriteSet::State::kPending &&
                                rows.size() != write_set->batch().size();
  pending_records_.push_back(
      {last_lsn_, ceiling_, std::move(write_set), is_prepare, is_applied_later});
  return last_lsn_;
}

void Partition::DeleteLater(const MetadataKey& key) { DeleteMetadata(key, &next_record_); }

void Partition::ExpediteRecord(Lsn lsn) {
  if (is_writable_ && lsn > std::max(last_immediate_lsn_, committed_lsn_)) {
    Append({}, {}, 0, Urgency::kImmediate);
  }
}

Timestamp Partition::GetCeilingLead(Timestamp timestamp) const {
  return timestamp < max_read_timestamp_ + kLongLeadPeriod ? kLongLead : kShortLead;
}

bool Partition::IsNearCeiling(Timestamp timestamp) const {
  return timestamp + GetCeilingLead(timestamp) / 2 > ceiling_;
}

void Partition::RaiseCeiling(Timestamp timestamp) {
  if (!is_writable_) return;
  max_read_timestamp_ = std::max(max_read_timestamp_, timestamp);
  if (IsNearCeiling(timestamp)) Append({}, {}, timestamp, Urgency::kLazy);
  if (timestamp + GetCeilingLead(timestamp) / 4 > committed_ceiling_) ExpediteRecord(ceiling_lsn_);
}

bool Partition::WaitForCeiling(Timestamp timestamp) {
  if (timestamp <= committed_ceiling_) return true;
  RaiseCeiling(timestamp);
  WaitUntilCommittedUnderLease(ceiling_lsn_);
  return timestamp <= committed_ceiling_;
}

bool Partition::WaitUntilCommittedUnderLease(Lsn lsn) {
  ExpediteRecord(lsn);
  while (!IsCommittedUnderLease(lsn)) {
    if (is_stopped_ || IsStalled()) return false;
    io::FiberEvent event;
    waiters_.insert({lsn, &event});
    event.Wait();
  }
  return true;
}

Reply::Partition Partition::DescribePosition(std::string_view output) const {
  const LogPosition position = is_stopped_ ? final_position_ : log_->GetCommittedPosition(id_);
  return {id_, position.epoch, position.lsn, output};
}

Status Partition::MakeUnavailableError(ErrorCode code) const {
  return MakeError(code, "partition {} is unavailable: {}", id_,
                   is_writable_ ? "its primary cannot reach its replica or its disk"
                                : "its primary has changed");
}

Status Partition::ReportReadError(Status status) {
  // A read can meet the error of a failed flush just before that ends the node.
  if (HasErrorCode(status, errors::kIo)) {
    return MakeError(errors::kRetryable, "partition {} is unavailable: {}", id_,
                     GetMessage(status));
  }
  if (!HasErrorCode(status, errors::kCorruption)) return status;
  if (!is_stopped_) log_->ReportCorruption(id_);
  return MakeError(errors::kRetryable, "a copy of partition {} is damaged: {}", id_,
                   GetMessage(status));
}

void Partition::HandleCommitted(Lsn lsn) {
  TL_CHECK(lsn >= committed_lsn_, "partition {}: LSN {} after {}", id_, lsn, committed_lsn_);
  committed_lsn_ = lsn;
  for (; !pending_records_.empty() && pending_records_.front().lsn <= lsn;
       pending_records_.pop_front()) {
    PendingRecord& record = pending_records_.front();
    committed_ceiling_ = std::min(record.ceiling, ceiling_);
    if (record.write_set == nullptr) continue;
    if (record.is_applied_later) {
      CommitWriteSet(*record.write_set, record.write_set->timestamp());
    } else if (!record.is_prepare) {
      record.write_set->SetState(WriteSet::State::kCommitted);
      RemoveWriteSet(*record.write_set);
      AddToHistory(std::move(record.write_set));
    } else if (!record.write_set->IsFinal()) {
      record.write_set->SetState(WriteSet::State::kPrepared);
    }
  }
  WakeWaiters(lsn);
}

void Partition::AddToHistory(std::shared_ptr<WriteSet> write_set) {
  max_applied_timestamp_ = std::max(max_applied_timestamp_, write_set->timestamp());
  if (write_set->batch().size() > kMaxHistoryBatchSize) {
    history_start_ = std::max(history_start_, write_set->timestamp());
    return;
  }
  if (history_.size() == kHistoryLength) {
    history_start_ = std::max(history_start_, history_.front()->timestamp());
    history_.pop_front();
  }
  history_.push_back(std::move(write_set));
}

void Partition::WakeWaiters(Lsn lsn) {
  is_stalled_ = false;
  stalled_tick_count_ = 0;
  const auto end = waiters_.upper_bound(lsn);
  for (auto waiter = waiters_.begin(); waiter != end; ++waiter) waiter->second->Notify();
  waiters_.erase(waiters_.begin(), end);
}

void Partition::HandleBlockedChanged(bool is_blocked) {
  is_blocked_ = is_blocked;
  WakeWaiters(std::numeric_limits<Lsn>::max());
}

void Partition::StopWriting() {
  const Timestamp last_timestamp =
      std::max({clock_->latest(), max_appended_timestamp_, inherited_ceiling_});
  if (is_writable_) {
    ceiling_ = last_timestamp;
    committed_ceiling_ = std::min(committed_ceiling_, ceiling_);
    PutMetadata(MetadataKey(MetadataKind::kCeiling), ceiling_, &next_record_);
    Append({}, {}, 0, Urgency::kImmediate);
  }
  ExpediteRecord(last_lsn_);
  is_writable_ = false;
}

void Partition::Stop() {
  final_position_ = log_->GetCommittedPosition(id_);
  is_writable_ = false;
  is_stopped_ = true;
  for (const auto& write_set : write_sets_) {
    if (!write_set->IsFinal()) write_set->SetState(WriteSet::State::kUnknown);
  }
  WakeWaiters(std::numeric_limits<Lsn>::max());
}

bool Partition::Tick() {
  if (waiters_.empty()) {
    stalled_tick_count_ = 0;
  } else if (++stalled_tick_count_ >= kMaxStalledTickCount) {
    WakeWaiters(std::numeric_limits<Lsn>::max());
    is_stalled_ = true;
  }
  const bool has_deletions = is_writable_ && !next_record_.empty();
  if (has_deletions && ++deletion_tick_count_ >= kMaxDeletionTickCount) {
    Append({}, {}, 0, Urgency::kLazy);
  }
  return has_deletions || !waiters_.empty();
}

}  // namespace twinleaf::transaction

#include "transaction/participant/versions/shard_history.h"

#include <string>
#include <utility>
#include <vector>

#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHistoryTickPeriod = 500ms;
// Covers kSnapshotRegistrationAge, and a pause of the coordinator that does not fail its links.
constexpr Duration kRetention = kSnapshotRegistrationAge + 2s;
// For a history above its size limit. Covers kSnapshotRegistrationAge and the message's delay.
constexpr Duration kMinRetention = kSnapshotRegistrationAge + 250ms;
constexpr int kRetentionTickCount = kRetention / kHistoryTickPeriod;
// After each snapshot of the row store, the first write to a cached page copies that page.
constexpr Duration kMinSegmentInterval = 20ms;
// Once the history has this share of its limit, a commit above the second size starts a segment
// instead of being kept.
constexpr size_t kWriteSetShare = 4;
constexpr size_t kMaxKeptCommitSize = 2 << 10;
constexpr size_t kReservationStep = 64 << 10;

}  // namespace

bool ShardHistory::PinHistory(const PartitionHistory& history,
                              const std::shared_ptr<Partition>& partition, Timestamp timestamp,
                              Snapshot& snapshot) const {
  std::optional<PastState> state = history.FindState(timestamp);
  if (!state) return false;
  for (std::shared_ptr<WriteSet>& write_set : state->write_sets) {
    write_set = staged_sets_.LoadWriteSet(write_set);
    if (write_set == nullptr) return false;
  }
  snapshot.PinPastState(
      partition, *std::move(state),
      history.GetMinimumVersions(timestamp, partition->schema_versions().minimum_versions()));
  return true;
}

void ShardHistory::StartRecording() {
  unused_tick_count_ = 0;
  if (std::exchange(is_recording_, true)) return;
  AddSegmentToAllCopies();
  tick_times_ = {last_segment_time_};
  timer_.Start(kHistoryTickPeriod, [this] { Tick(); });
}

std::shared_ptr<const void> ShardHistory::RegisterTimestamp(Timestamp timestamp) {
  if (!is_recording_) return nullptr;
  Registration& registration = registrations_[timestamp];
  std::shared_ptr<const void> owner = registration.owner.lock();
  if (owner == nullptr) owner = std::make_shared<const bool>();
  registration = {owner};
  return owner;
}

bool ShardHistory::HasRegistration(Timestamp begin, Timestamp end) const {
  const auto entry = registrations_.lower_bound(begin);
  return entry != registrations_.end() && entry->first <= end;
}

void ShardHistory::HandleSchemaBarrierAppended(PartitionId id, Timestamp timestamp,
                                               access::TableVersion minimum) {
  const auto copy = copies_.find(id);
  if (copy != copies_.end()) copy->second.AddSchemaBarrier(timestamp, minimum);
}

void ShardHistory::HandlePrimaryStarted(const Partition& partition) {
  if (!is_recording_) return;
  // A history starts at the ceiling, which a planned move lowers.
  if (!IsUnchangedSince(partition.id(), partition.limits().inherited_ceiling())) {
    AddCopy(partition.id(), shard_.store->CreateSnapshot());
  }
  HandleCommitDecided(copies_.at(partition.id()).max_timestamp());
}

// The target of the move may have got its copy after a snapshot began.
void ShardHistory::HandlePrimaryStopping(const std::shared_ptr<Partition>& partition) {
  const auto copy = copies_.find(partition->id());
  if (copy == copies_.end() || partition->is_writable()) return;
  moved_partitions_.push_back({partition, copy->second, shard_.clock.GetMonotonicTime()});
}

bool ShardHistory::IsUnchangedSince(PartitionId id, Timestamp timestamp) const {
  const auto copy = copies_.find(id);
  return copy != copies_.end() && copy->second.max_timestamp() <= timestamp;
}

bool ShardHistory::PinState(const std::shared_ptr<Partition>& partition, Timestamp timestamp,
                            Snapshot& snapshot) const {
  const auto copy = copies_.find(partition->id());
  return copy != copies_.end() && PinHistory(copy->second, partition, timestamp, snapshot);
}

bool ShardHistory::PinMovedState(PartitionId id, Timestamp timestamp, Snapshot& snapshot) const {
  return std::ranges::any_of(moved_partitions_, [&](const MovedPartition& moved) {
    return moved.partition->id() == id &&
           timestamp <= moved.partition->limits().committed_ceiling() &&
           PinHistory(moved.history, moved.partition, timestamp, snapshot);
  });
}

void ShardHistory::AddRecord(PartitionId id, Lsn lsn, std::string_view payload) {
  const auto copy = copies_.find(id);
  const StatusOr<Record> record = DecodeRecord(payload);
  if (copy == copies_.end() || !record.ok() || record->type == RecordType::kUntyped) {
    return AddCopy(id, shard_.store->CreateSnapshot());
  }
  PartitionHistory& history = copy->second;
  switch (record->type) {
    case RecordType::kCommit:
    case RecordType::kCommitPrepared:
    case RecordType::kDeleteRanges:
    case RecordType::kIngest: {
      std::shared_ptr<WriteSet> write_set = GetWriteSet(id, lsn, *record);
      const bool needs_segment = write_set == nullptr;
      const size_t old_size = history.size();
      history.AddChange(record->timestamp, std::move(write_set));
      size_ += history.size() - old_size;
      if (!needs_segment && !history.IsLastSegmentLong()) break;
      const MonotonicTime now = shard_.clock.GetMonotonicTime();
      if (!needs_segment && now - last_segment_time_ < kMinSegmentInterval) break;
      last_segment_time_ = now;
      const std::shared_ptr<storage::RowReader> rows = shard_.store->CreateSnapshot();
      for (auto& [other_id, other] : copies_) {
        if (other_id == id || other.IsLastSegmentLong()) other.AddSegment(rows, now);
      }
      break;
    }
    case RecordType::kAppliedPart:
      staged_sets_.HandlePartApplied(*shard_.store, id, record->transaction);
      [[fallthrough]];
    case RecordType::kStagedCommit:
      history.RaiseMaxTimestamp(record->timestamp);
      break;
    case RecordType::kSchemaBarrier:
      for (const access::TableVersion minimum : record->tables) {
        history.AddSchemaBarrier(record->timestamp, minimum);
      }
      break;
    default:
      return;
  }
  if (shard_.partitions.contains(id)) HandleCommitDecided(record->timestamp);
  EnforceSizeLimit();
}

std::shared_ptr<WriteSet> ShardHistory::GetWriteSet(PartitionId id, Lsn lsn, const Record& record) {
  if (record.type == RecordType::kDeleteRanges || record.type == RecordType::kIngest)
    return nullptr;
  std::shared_ptr<WriteSet> write_set = staged_sets_.TakeWriteSet(id, record.transaction);
  size_t max_size = shard_.options.max_small_branch_size;
  if (size_ > shard_.options.max_history_size / kWriteSetShare) {
    max_size = std::min(max_size, kMaxKeptCommitSize);
  }
  const bool is_large = record.part_count != 0 || record.rows.size() > max_size;
  // A new segment then has exactly the state at the record's timestamp.
  if (is_large && IsUnchangedSince(id, record.timestamp)) return nullptr;
  if (const auto& partition = shard_.FindPartition(id)) {
    if (auto pending_set = partition->versions().FindPendingSet(lsn)) return pending_set;
  }
  if (record.part_count != 0 && write_set == nullptr) return nullptr;
  // After a restart, the first segment's rows can already have a replayed record. Its operands must
  // not count twice, and a new segment supplies the same states.
  if (!record.increments.empty() && copies_.at(id).HasSingleStateFrom(record.timestamp)) {
    return nullptr;
  }
  if (write_set == nullptr)
    write_set = std::make_shared<WriteSet>(record.transaction, std::string(record.rows));
  write_set->increments = record.increments;
  write_set->field_codec = shard_.field_codec;
  write_set->Initialize(WriteSet::State::kCommitted, record.timestamp);
  return write_set;
}

void ShardHistory::AddCopy(PartitionId id, std::shared_ptr<storage::RowReader> rows) {
  Timestamp max_timestamp =
      FindMetadata<Timestamp>(shard_.store->GetMetadata(id), MetadataKey(MetadataKind::kCeiling))
          .value_or(0);
  if (const auto& partition = shard_.FindPartition(id)) {
    // A barrier takes effect before its record, and so before its ceiling, is applied.
    max_timestamp = partition->limits().max_change_timestamp();
  }
  PartitionHistory& history = copies_[id] = {};
  history.RaiseMaxTimestamp(max_timestamp);
  history.AddSegment(std::move(rows), shard_.clock.GetMonotonicTime());
}

void ShardHistory::AddSegmentToAllCopies() {
  last_segment_time_ = shard_.clock.GetMonotonicTime();
  const std::shared_ptr<storage::RowReader> rows = shard_.store->CreateSnapshot();
  for (auto& [id, history] : copies_) history.AddSegment(rows, last_segment_time_);
  for (const auto& [id, position] : shard_.store->GetAppliedPositions()) {
    if (!copies_.contains(id)) AddCopy(id, rows);
  }
  // A partition is absent from the store until its first record.
  for (const auto& [id, partition] : shard_.partitions) {
    if (!copies_.contains(id)) AddCopy(id, rows);
  }
}

void ShardHistory::DropSegments(MonotonicTime min_time) {
  std::vector<Timestamp> timestamps;
  timestamps.reserve(registrations_.size());
  for (const auto& [timestamp, registration] : registrations_) timestamps.push_back(timestamp);
  for (MovedPartition& moved : moved_partitions_) moved.history.DropSegments(min_time, timestamps);
  size_ = 0;
  for (auto& [id, history] : copies_) {
    history.DropSegments(min_time, timestamps);
    size_ += history.size();
  }
  memory_.ForceResize(size_);
}

void ShardHistory::EnforceSizeLimit() {
  if (size_ <= memory_.size()) return;
  memory_.ForceResize(size_);
  const size_t max_size = shard_.options.max_history_size;
  if (size_ > max_size) DropSegments(shard_.clock.GetMonotonicTime() - kMinRetention);
  // A few large commits can exceed `max_size`, so younger segments stay while the leaf has memory.
  if (size_ > max_size && IsMemoryBudgetExceeded(MemoryPriority::kLong)) {
    AddSegmentToAllCopies();  // The last segment of a copy is never dropped.
    Duration max_age = kMinRetention;
    do {
      max_age = max_age / 8 * 7;
      DropSegments(last_segment_time_ - max_age + Duration(1));
    } while (size_ > max_size / 8 * 7 && max_age > Duration::zero());
  }
  memory_.ForceResize(size_ + kReservationStep);
}

void ShardHistory::Tick() {
  for (auto entry = registrations_.begin(); entry != registrations_.end();) {
    Registration& registration = entry->second;
    if (registration.owner.expired() && ++registration.orphaned_tick_count > kRetentionTickCount) {
      entry = registrations_.erase(entry);
    } else {
      ++entry;
    }
  }
  unused_tick_count_ = shard_.clock_generation != 0 ? 0 : unused_tick_count_ + 1;
  if (unused_tick_count_ > kRetentionTickCount && registrations_.empty()) {
    is_recording_ = false;
    copies_.clear();
    moved_partitions_.clear();
    staged_sets_ = {};
    size_ = 0;
    return memory_.ForceResize(0);
  }
  AddSegmentToAllCopies();
  // Ticks measure the retention, so that registrations that waited during a pause arrive in time.
  tick_times_.push_back(last_segment_time_);
  if (tick_times_.size() > kRetentionTickCount + 1) tick_times_.pop_front();
  const MonotonicTime min_time = tick_times_.front();
  std::erase_if(moved_partitions_, [&](const MovedPartition& moved) {
    return moved.stop_time < min_time &&
           !HasRegistration(0, moved.partition->limits().committed_ceiling());
  });
  DropSegments(min_time);
  staged_sets_.DropUnusedBatches();
  timer_.Start(kHistoryTickPeriod, [this] { Tick(); });
}

}  // namespace twinleaf::transaction

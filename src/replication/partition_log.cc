#include "replication/partition_log.h"

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "replication/replicated_log.h"
#include "storage/write_batch.h"

namespace twinleaf::replication {
namespace {

constexpr size_t kRecordOverhead = 64;
constexpr storage::FrameNumber kFrameIndexInterval = 256;

// Returns false if the rows prove that they do not have the result of `mutation`.
bool MayBeReflected(const storage::Mutation& mutation, PartitionId id, storage::RowStore& store) {
  using Kind = storage::Mutation::Kind;
  // Only a checkpoint saves metadata, together with its position.
  if (storage::IsMetadataKey(mutation.key) && mutation.kind != Kind::kMoveToRow) return false;
  if (mutation.kind != Kind::kPut && mutation.kind != Kind::kDelete) return true;
  std::string value;
  const StatusOr<bool> exists = store.Get(id, mutation.key, storage::ReadMode::kBlocking, &value);
  if (!exists.ok()) return true;
  return mutation.kind == Kind::kPut ? *exists && value == mutation.value : !*exists;
}

}  // namespace

PartitionLog::PartitionLog(PartitionId id, storage::RowStore* store, LogPosition applied)
    : id_(id), store_(store) {
  Reset(applied);
}

Status PartitionLog::Replay(const storage::LogRecord& record, storage::FrameNumber frame) {
  if (record.position.lsn <= committed_.lsn) {
    TruncateAfter(committed_.lsn);
    return OkStatus();
  }
  // The predecessors of such a record were in a released segment, and a checkpoint has rewritten
  // all of them further on.
  if (record.position.lsn > last_.lsn + 1) return OkStatus();
  // The record is from a copy that a snapshot has replaced, or from a tail that was cut off.
  if (record.position.epoch < committed_.epoch) return OkStatus();
  AddRecord(record.position, record.batch, frame);
  durable_lsn_ = last_.lsn;
  return Commit(record.committed_lsn, /*observer=*/nullptr);
}

void PartitionLog::CompareTailWithRows() {
  const Lsn end_lsn = std::min(last_.lsn, store_->GetMaxReflectedLsn(id_).value_or(kNoLsn));
  for (Lsn lsn = end_lsn; lsn > committed_.lsn && max_reflected_lsn_ == 0; --lsn) {
    storage::VisitMutations(GetRecord(lsn).batch, [&](const storage::Mutation& mutation) {
      if (max_reflected_lsn_ == 0 && MayBeReflected(mutation, id_, *store_)) {
        max_reflected_lsn_ = lsn;
      }
    });
  }
}

bool PartitionLog::CanAppend(LogPosition position, std::string_view batch) const {
  return position.lsn > committed_.lsn && position.lsn <= last_.lsn + 1 &&
         position.epoch >= GetEpoch(position.lsn - 1) &&
         storage::VisitMutations(batch, [](const storage::Mutation&) {});
}

void PartitionLog::Append(LogPosition position, std::string_view batch, storage::LogWriter& writer,
                          storage::LogWriter::Urgency urgency) {
  TL_CHECK(position.lsn > committed_.lsn && position.lsn <= last_.lsn + 1,
           "partition {}: lsn is {}, committed {}, last {}", id_, position.lsn, committed_.lsn,
           last_.lsn);
  AddRecord(position, batch, writer.Append({id_, position, committed_.lsn, batch}, urgency));
}

void PartitionLog::AddRecord(LogPosition position, std::string_view batch,
                             storage::FrameNumber frame) {
  TruncateAfter(position.lsn - 1);
  if (position.epoch != last_.epoch) earlier_epoch_ends_[last_.epoch] = last_.lsn;
  if (frame_index_.empty() || frame >= frame_index_.back().frame + kFrameIndexInterval) {
    frame_index_.push_back({position.lsn, frame});
  }
  records_.push_back({position.epoch, frame, std::string(batch)});
  last_ = position;
}

void PartitionLog::TruncateAfter(Lsn lsn) {
  if (lsn >= last_.lsn) [[likely]] {
    return;
  }
  TL_CHECK(lsn >= committed_.lsn, "partition {}: lsn is {}, committed {}", id_, lsn,
           committed_.lsn);
  records_.resize(records_.size() - (last_.lsn - lsn));
  last_ = {lsn == committed_.lsn ? committed_.epoch : records_.back().epoch, lsn};
  durable_lsn_ = std::min(durable_lsn_, lsn);
  earlier_epoch_ends_.erase(earlier_epoch_ends_.lower_bound(last_.epoch),
                            earlier_epoch_ends_.end());
  while (!frame_index_.empty() && frame_index_.back().lsn > lsn) frame_index_.pop_back();
}

void PartitionLog::RewriteTail(storage::LogWriter& writer) const {
  for (Lsn lsn = committed_.lsn + 1; lsn <= last_.lsn; ++lsn) {
    writer.Append(GetRecord(lsn), storage::LogWriter::Urgency::kImmediate);
  }
}

bool PartitionLog::UpdateDurableLsn(storage::FrameNumber durable_frame) {
  const Lsn old_lsn = durable_lsn_;
  while (durable_lsn_ < last_.lsn &&
         records_[durable_lsn_ + 1 - GetFirstCachedLsn()].frame <= durable_frame) {
    ++durable_lsn_;
  }
  return durable_lsn_ != old_lsn;
}

Status PartitionLog::Commit(Lsn lsn, PrimaryObserver* observer) {
  lsn = std::min(lsn, durable_lsn_);
  if (lsn <= committed_.lsn) return OkStatus();
  for (auto record = records_.begin() + (committed_.lsn + 1 - GetFirstCachedLsn());
       committed_.lsn < lsn; ++record) {
    const LogPosition position{record->epoch, committed_.lsn + 1};
    if (Status status = store_->Apply(id_, position, record->batch); !status.ok()) [[unlikely]] {
      if (HasErrorCode(status, errors::kIngestionPending)) break;
      return status;
    }
    committed_ = position;
    if (observer != nullptr) observer->HandleRecordApplied(id_, position.lsn, record->batch);
    cached_size_ += record->batch.size() + kRecordOverhead;
  }
  TrimCache();
  CheckInvariants();
  return OkStatus();
}

void PartitionLog::Reset(LogPosition applied) {
  base_ = committed_ = last_ = applied;
  durable_lsn_ = applied.lsn;
  max_reflected_lsn_ = 0;
  records_.clear();
  cached_size_ = 0;
  earlier_epoch_ends_.clear();
  frame_index_.clear();
}

void PartitionLog::LimitCache(Lsn lsn, size_t max_size) {
  max_cached_size_ = max_size;
  cache_start_ = lsn;
  TrimCache();
}

void PartitionLog::TrimCache() {
  for (Lsn lsn = GetFirstCachedLsn();
       lsn <= committed_.lsn && (lsn < cache_start_ || cached_size_ > max_cached_size_); ++lsn) {
    cached_size_ -= records_.front().batch.size() + kRecordOverhead;
    records_.pop_front();
  }
}

void PartitionLog::CheckInvariants() const {
  TL_CHECK(GetFirstCachedLsn() <= committed_.lsn + 1 && committed_.lsn <= durable_lsn_ &&
               durable_lsn_ <= last_.lsn && committed_.epoch <= last_.epoch,
           "partition {}: the first cached LSN is {}, committed {} of epoch {}, durable {}, last "
           "{} of epoch {}",
           id_, GetFirstCachedLsn(), committed_.lsn, committed_.epoch, durable_lsn_, last_.lsn,
           last_.epoch);
}

storage::LogRecord PartitionLog::GetRecord(Lsn lsn) const {
  TL_CHECK(lsn >= GetFirstCachedLsn() && lsn <= last_.lsn, "partition {}: lsn is {}", id_, lsn);
  const Record& record = records_[lsn - GetFirstCachedLsn()];
  return {id_, {record.epoch, lsn}, std::min(committed_.lsn, lsn - 1), record.batch};
}

Epoch PartitionLog::GetEpoch(Lsn lsn) const {
  Epoch epoch = last_.epoch;
  for (auto end = earlier_epoch_ends_.rbegin();
       end != earlier_epoch_ends_.rend() && lsn <= end->second; ++end) {
    epoch = end->first;
  }
  return epoch;
}

std::vector<LogPosition> PartitionLog::GetEpochEnds() const {
  std::vector<LogPosition> ends;
  for (auto end = earlier_epoch_ends_.lower_bound(committed_.epoch);
       end != earlier_epoch_ends_.end(); ++end) {
    ends.push_back({end->first, end->second});
  }
  ends.push_back(last_);
  return ends;
}

Lsn PartitionLog::FindCommonLsn(std::span<const LogPosition> epoch_ends) const {
  for (size_t i = epoch_ends.size(); i-- > 0;) {
    const LogPosition end = epoch_ends[i];
    if (end.epoch == last_.epoch) return std::min(end.lsn, last_.lsn);
    const auto own_end = earlier_epoch_ends_.find(end.epoch);
    if (own_end != earlier_epoch_ends_.end()) return std::min(end.lsn, own_end->second);
  }
  return 0;
}

bool PartitionLog::Contains(LogPosition position) const {
  return FindCommonLsn({&position, 1}) == position.lsn;
}

bool PartitionLog::IsKnownToLack(LogPosition position) const {
  return position.epoch >= base_.epoch ? !Contains(position) : position.lsn >= base_.lsn;
}

std::optional<storage::FrameNumber> PartitionLog::FindFrame(Lsn lsn) const {
  const auto next = std::ranges::upper_bound(frame_index_, lsn, {}, &IndexEntry::lsn);
  if (next == frame_index_.begin()) return std::nullopt;
  return std::prev(next)->frame;
}

void PartitionLog::ForgetFramesBefore(storage::FrameNumber frame) {
  while (frame_index_.size() > 1 && frame_index_[1].frame <= frame) frame_index_.pop_front();
}

}  // namespace twinleaf::replication

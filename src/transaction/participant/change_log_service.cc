#include "transaction/participant/change_log_service.h"

#include <algorithm>
#include <chrono>
#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "base/node_memory.h"
#include "storage/log/committed_log_reader.h"
#include "topology/change_log.pb.h"

namespace twinleaf::transaction {
namespace {

using topology::ChangeLogReply;
using topology::ChangeLogRequest;

constexpr Duration kCursorTimeout = std::chrono::seconds(15);
constexpr size_t kMaxPageSize = 512 << 10;
constexpr int kMaxReadCountPerPage = 8;

// Returns whether a ChangeMerger that starts at `start_timestamp` needs `record`.
bool IsNeeded(const Record& record, Timestamp start_timestamp) {
  switch (record.type) {
    case RecordType::kCommit:
    case RecordType::kCommitPrepared:
    case RecordType::kAppliedPart:
    case RecordType::kSchemaBarrier:
    case RecordType::kDeleteRanges:
    case RecordType::kIngest:
    case RecordType::kClose:
      return record.timestamp > start_timestamp || !record.counter_rows.empty();
    default:
      return false;
  }
}

// Returns this thread's share of the node's memory budget.
size_t GetShardBudget(const ShardState& shard) {
  const topology::ClusterMapPointer map = shard.control->GetMap();
  const topology::Node* node = map->FindNode(shard.transport->GetLocalEndpoint().node_id);
  return GetMemoryBudget() / (node == nullptr ? 1 : std::max<size_t>(node->shard_count(), 1));
}

size_t GetMaxConcurrentReadCount(const ShardState& shard) {
  // A read holds a chunk of the log, its page and the encoded reply, of a few MiB each.
  constexpr size_t kBudgetPerRead = size_t{32} << 20;
  return std::clamp<size_t>(GetShardBudget(shard) / kBudgetPerRead, 1, 4);
}

}  // namespace

class ChangeLogService::LogCursor {
 public:
  LogCursor(ShardState& shard, const ChangeLogRequest& request)
      : log_(shard.log),
        start_timestamp_(request.start_timestamp()),
        accepts_image_pieces_(request.accepts_image_pieces()) {
    for (const ChangeLogRequest::Partition& entry : request.partitions()) {
      PartitionState& partition = partitions_[partition_ids_.emplace_back(entry.id())];
      partition.request = entry;
      partition.page.set_id(entry.id());
      partition.page.set_next_lsn(entry.next_lsn());
    }
    const Timestamp now = shard.clock.CreateTimestamp();
    const Duration age = SubtractTimestamps(now, std::min(now, request.seek_timestamp()));
    reader_ =
        log_->CreateHistoryReader(partition_ids_, shard.environment.clock->GetWallTime() - age);
  }

  void ReadPage(ChangeLogReply& reply) {
    if (reader_ == nullptr) return;
    if (queued_pages_.empty()) ReadRecords();
    for (size_t size = 0; !queued_pages_.empty() && size < kMaxPageSize;
         queued_pages_.pop_front()) {
      size += queued_pages_.front().image_piece().size();
      has_sent_records_ |= !queued_pages_.front().records().empty();
      *reply.add_partitions() = std::move(queued_pages_.front());
    }
    reply.set_has_more_records(!is_at_end_ || !queued_pages_.empty());
    buffered_size = reader_->SumBufferedSizes();
    for (const ChangeLogReply::Partition& page : queued_pages_)
      buffered_size += page.image_piece().size() + page.records().size();
  }

  // Returns whether a reader that opens the cursor again continues at a later record.
  bool HasAdvanced() const { return has_sent_records_ && queued_pages_.empty(); }

  bool is_reading = false;
  bool was_used = true;  // Since the last RemoveIdleCursors().
  // Both as of the last page.
  size_t buffered_size = 0;
  MonotonicTime reply_time;

 private:
  struct PartitionState {
    ChangeLogReply::Partition page;
    ChangeLogRequest::Partition request;
    bool has_changed = false;
  };

  void ReadRecords() {
    if (is_at_end_) log_->ExtendReader(*reader_, partition_ids_);
    is_at_end_ = false;
    page_size_ = 0;
    for (int i = 0; i < kMaxReadCountPerPage && page_size_ < kMaxPageSize && !is_at_end_; ++i) {
      is_at_end_ = !reader_->ReadNextRecords([this](const auto& record) { AddRecord(record); });
    }
    for (auto& [id, partition] : partitions_) {
      if (partition.has_changed) QueuePage(partition);
    }
  }

  ChangeLogReply::Partition& QueuePage(PartitionState& partition) {
    partition.has_changed = false;
    std::string records = std::exchange(*partition.page.mutable_records(), {});
    queued_pages_.emplace_back(partition.page).set_records(std::move(records));
    return queued_pages_.back();
  }

  void QueueRecordInPieces(PartitionState& partition, Lsn lsn, Record record) {
    QueuePage(partition);
    const std::string_view images = std::exchange(record.before_images, {});
    page_size_ += images.size();
    const ChangeLogRequest::Partition& request = partition.request;
    for (size_t offset = request.image_lsn() == lsn ? request.image_offset() : 0;
         offset < images.size(); offset += kMaxPageSize) {
      ChangeLogReply::Partition& page = QueuePage(partition);
      page.set_image_lsn(lsn);
      page.set_image_offset(offset);
      page.set_image_piece(std::string(images.substr(offset, kMaxPageSize)));
    }
    record.internal_mutations = {};
    std::string payload;
    EncodeRecord(record, &payload);
    ByteWriter(partition.page.mutable_records()).WriteString(payload);
    partition.page.set_next_lsn(lsn + 1);
    QueuePage(partition).set_image_lsn(lsn);
  }

  void AddRecord(const storage::CommittedRecord& stored) {
    PartitionState& partition = partitions_.at(stored.partition);
    ChangeLogReply::Partition& page = partition.page;
    const Lsn lsn = stored.position.lsn;
    if (page.has_gap() || lsn < page.next_lsn() ||
        stored.position.epoch < partition.request.min_epoch())
      return;
    const StatusOr<Record> record = DecodeRecord(stored.batch);
    const bool is_typed = record.ok() && record->type != RecordType::kUntyped;
    if (!is_typed) {
      if (page.next_lsn() == 0) return;
      page.set_has_gap(true);
    } else if (lsn != std::max<Lsn>(page.next_lsn(), 1)) {
      // The ceiling bounds the timestamps of all records that were skipped or are missing.
      const bool is_past_start = std::max(record->ceiling, record->timestamp) > start_timestamp_;
      if (!is_past_start && record->ceiling == 0) return;
      page.set_has_gap(is_past_start);
    }
    partition.has_changed = true;
    if (page.has_gap()) return;
    const bool is_needed = IsNeeded(*record, start_timestamp_);
    if (is_needed && accepts_image_pieces_ && record->type == RecordType::kAppliedPart &&
        record->before_images.size() > 2 * kMaxPageSize) {
      return QueueRecordInPieces(partition, lsn, *record);
    }
    page.set_next_lsn(lsn + 1);
    if (!is_needed) return;
    const size_t size = stored.batch.size() - record->internal_mutations.size();
    ByteWriter(page.mutable_records()).WriteString(stored.batch.substr(0, size));
    page_size_ += size;
  }

  replication::ReplicatedLog* log_;
  const Timestamp start_timestamp_;
  const bool accepts_image_pieces_;
  std::vector<PartitionId> partition_ids_;
  std::map<PartitionId, PartitionState> partitions_;
  std::shared_ptr<storage::CommittedLogReader> reader_;
  std::deque<ChangeLogReply::Partition> queued_pages_;
  size_t page_size_ = 0;
  bool is_at_end_ = false;
  bool has_sent_records_ = false;
};

ChangeLogService::ChangeLogService(ShardState* shard, LogCloser* closer)
    : shard_(shard),
      closer_(closer),
      fibers_(shard->environment.loop, GetMaxConcurrentReadCount(*shard)) {
  shard->transport->SetHandler(rpc::Service::kChangeLog,
                               [this](const rpc::Message& message) { HandleRequest(message); });
  const auto update_policy = [this, shard] {
    shard->change_log.HandleCatalogChanged(shard->control->GetMap()->state().catalog());
    holds_.HandleMapChanged(shard->control->GetMap()->state());
  };
  update_policy();
  shard->control->AddMapListener(update_policy);
}

void ChangeLogService::HandleRequest(const rpc::Message& message) {
  ChangeLogRequest request;
  if (!rpc::ParseProtobuf(message, request) || request.close_timestamp() > kMaxTimestamp) return;
  if (request.close_timestamp() != 0) closer_->RequestClose(request.close_timestamp());
  holds_.HandleRequest(request);
  if (!request.partitions().empty()) {
    cursors_[request.cursor_id()] = std::make_shared<LogCursor>(*shard_, request);
    if (!expiry_timer_.is_pending()) RemoveIdleCursors();
  }
  ChangeLogReply reply;
  reply.set_request_id(request.request_id());
  reply.set_clock(shard_->clock.CreateTimestamp());
  for (const auto& [id, partition] : shard_->partitions) {
    reply.set_clock(std::max(reply.clock(), partition->limits().inherited_ceiling()));
    if (request.cursor_id() == 0 && shard_->log->HasLease(id)) reply.add_served_partition_ids(id);
  }
  reply.set_catalog_version(shard_->change_log.catalog_version());
  const auto entry = cursors_.find(request.cursor_id());
  if (entry == cursors_.end() || entry->second->is_reading) {
    reply.set_is_cursor_unknown(true);
    return shard_->transport->SendProtobuf(message.sender, rpc::Service::kChangeLog, reply);
  }
  entry->second->is_reading = entry->second->was_used = true;
  fibers_.StartOrQueue([this, cursor = entry->second, sender = message.sender, reply]() mutable {
    cursor->ReadPage(reply);
    cursor->is_reading = false;
    cursor->reply_time = shard_->clock.GetMonotonicTime();
    LimitCursorMemory();
    shard_->transport->SendProtobuf(sender, rpc::Service::kChangeLog, reply);
  });
}

// No reader closes its cursor. One that still needs a removed cursor opens it again.
void ChangeLogService::LimitCursorMemory() {
  constexpr size_t kBudgetDivisor = 64;
  // A reader that gets no records asks again at once, so it keeps its cursor until it has some.
  constexpr Duration kMinIdleTime = std::chrono::milliseconds(200);
  // Opening a cursor again reads up to a segment twice, which only many readers should pay for.
  constexpr size_t kMinBufferingCount = 4;
  std::vector<std::pair<MonotonicTime, uint64_t>> idle_cursors;
  size_t size = 0;
  size_t buffering_count = 0;
  for (const auto& [id, cursor] : cursors_) {
    if (cursor->buffered_size == 0) continue;
    size += cursor->buffered_size;
    ++buffering_count;
    if (!cursor->is_reading) idle_cursors.emplace_back(cursor->reply_time, id);
  }
  std::ranges::sort(idle_cursors);
  const MonotonicTime now = shard_->clock.GetMonotonicTime();
  for (const auto& [reply_time, id] : idle_cursors) {
    if (size <= GetMemoryBudget() / kBudgetDivisor) return;
    const bool is_overloaded =
        buffering_count > kMinBufferingCount && size > GetShardBudget(*shard_) / 2;
    if (now - reply_time > kMinIdleTime || (is_overloaded && cursors_.at(id)->HasAdvanced())) {
      size -= cursors_.extract(id).mapped()->buffered_size;
      --buffering_count;
    }
  }
}

void ChangeLogService::RemoveIdleCursors() {
  std::erase_if(cursors_,
                [](const auto& entry) { return !std::exchange(entry.second->was_used, false); });
  if (!cursors_.empty()) expiry_timer_.Start(kCursorTimeout, [this] { RemoveIdleCursors(); });
}

}  // namespace twinleaf::transaction

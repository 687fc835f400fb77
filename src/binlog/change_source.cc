#include "binlog/change_source.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/node_memory.h"
#include "binlog/leaf_client.h"
#include "binlog/record_shortener.h"
#include "execution/write/increment_update.h"
#include "transaction/timed_wait.h"

namespace twinleaf::binlog {
namespace {

using namespace std::chrono_literals;
using topology::ChangeLogReply;
using topology::ChangeLogRequest;

constexpr Duration kPollPeriod = 50ms;
constexpr Duration kRequestTimeout = 10s;
// Above this, only the leaf threads that hold back the closed timestamp are asked for more.
constexpr size_t kMaxPrefetchSize = size_t{4} << 20;
// How long before a timestamp a cursor starts. A first read needs an earlier ceiling, which an idle
// partition logs every 5 s.
constexpr Timestamp kFirstSeekMargin = 7s / 1us;
constexpr Timestamp kSeekMargin = 1s / 1us;
// A search asks every leaf for the next record. The last one reads the logs from their beginnings.
constexpr int kMaxSearchCount = 3;

// Returns the leaf threads whose logs may have records of partition `id`, the likeliest first.
std::vector<rpc::Endpoint> ListCandidates(const topology::ClusterMap& map, PartitionId id) {
  std::vector<rpc::Endpoint> endpoints;
  for (const topology::Copy& copy : map.GetPartition(id).copies()) {
    endpoints.push_back({copy.node_id(), static_cast<ShardIndex>(copy.shard())});
  }
  for (const topology::Node& node : map.state().nodes()) {
    if (node.role() != topology::Node::LEAF) continue;
    for (ShardIndex shard = 0; shard < static_cast<ShardIndex>(node.shard_count()); ++shard) {
      endpoints.push_back({node.id(), shard});
    }
  }
  return endpoints;
}

// Feeds a ChangeMerger from the leaves. A partition is read from its primary, except for older
// records that only another leaf has.
class ChangeSource {
 public:
  ChangeSource(const ReaderContext& context, const Stream& stream, Timestamp start_timestamp,
               Timestamp end_timestamp, LargeValueStore* large_values)
      : context_(context),
        stream_(stream),
        start_timestamp_(start_timestamp),
        end_timestamp_(end_timestamp),
        merger_(stream.partitions(), start_timestamp, execution::GetRowFieldCodec(), &spiller_) {
    if (large_values != nullptr) shortener_.emplace(large_values);
  }

  transaction::ChangeMerger& merger() { return merger_; }

  // Adds the replies that have arrived, and sends the requests that are due. Does not wait.
  Status Poll() {
    for (auto& [endpoint, cursor] : cursors_) TL_RETURN_IF_ERROR(FinishCall(endpoint, cursor));
    if (topology::ClusterMapPointer map = context_.GetMap(); map != map_) {
      map_ = std::move(map);
      TL_RETURN_IF_ERROR(stream_.CheckValidity(*map_));
      for (const PartitionId id : stream_.partitions()) TL_RETURN_IF_ERROR(ChooseLeaf(id));
    }
    // The events of a transaction take about as much again.
    const size_t memory_size = 2 * merger_.buffered_size();
    if (!memory_.TryResize(memory_size)) {
      return MakeMemoryError("A reader of the binary log", memory_size);
    }
    const MonotonicTime now = context_.GetTime();
    const bool is_poll_due = now >= next_poll_time_;
    if (is_poll_due) next_poll_time_ = now + kPollPeriod;
    for (auto& [endpoint, cursor] : cursors_) {
      if (cursor.call || cursor.partitions.empty()) continue;
      if (is_poll_due || cursor.has_more_records) StartCall(endpoint, cursor);
    }
    return OkStatus();
  }

  void WaitForReply() {
    transaction::WaitUntil(context_.resources.environment.loop, event_,
                           std::max(next_poll_time_ - context_.GetTime(), Duration(1ms)), [this] {
                             return std::ranges::any_of(cursors_, [](const auto& entry) {
                               return entry.second.call && entry.second.call->is_finished();
                             });
                           });
  }

 private:
  struct PartitionState {
    Lsn next_lsn = 0;
    std::optional<rpc::Endpoint> endpoint;
    // The state of the search for `next_lsn`.
    std::set<rpc::Endpoint> searched_endpoints;
    int search_count = 0;
    bool has_unreachable_leaf = false;
  };
  struct LeafCursor {
    std::set<PartitionId> partitions;
    uint64_t id = 0;  // Zero if it must be opened.
    bool has_more_records = false;
    std::unique_ptr<LeafClient::Call> call;
    MonotonicTime deadline;
  };

  Status ChooseLeaf(PartitionId id) {
    PartitionState& partition = partitions_[id];
    std::optional<rpc::Endpoint> endpoint = map_->FindPrimary(id);
    if (endpoint && partition.searched_endpoints.contains(*endpoint)) {
      std::vector<rpc::Endpoint> candidates = ListCandidates(*map_, id);
      std::erase_if(candidates, [&](rpc::Endpoint candidate) {
        const topology::Node* node = map_->FindNode(candidate.node_id);
        const bool is_down = node == nullptr || node->is_down();
        partition.has_unreachable_leaf |= is_down;
        return is_down || partition.searched_endpoints.contains(candidate);
      });
      if (!candidates.empty()) {
        endpoint = candidates.front();
      } else if (++partition.search_count == kMaxSearchCount) {
        return MakeError(
            partition.has_unreachable_leaf ? errors::kRetryable : errors::kBinaryLogUnreadable,
            "No available leaf retains the log of partition {} at this position of the binary log; "
            "see --log-retention-hours and --log-retention-size",
            id);
      } else {
        partition.searched_endpoints.clear();
      }
    }
    AssignPartition(id, endpoint);
    return OkStatus();
  }

  void AssignPartition(PartitionId id, std::optional<rpc::Endpoint> endpoint) {
    const std::optional<rpc::Endpoint> previous = std::exchange(partitions_[id].endpoint, endpoint);
    if (previous == endpoint) return;
    if (previous) cursors_[*previous].partitions.erase(id);
    if (!endpoint) return;
    LeafCursor& cursor = cursors_[*endpoint];
    cursor.partitions.insert(id);
    cursor.id = 0;
    cursor.call = nullptr;
    cursor.has_more_records = true;
  }

  void StartCall(rpc::Endpoint endpoint, LeafCursor& cursor) {
    Timestamp closed_timestamp = transaction::kMaxTimestamp;
    for (const PartitionId id : cursor.partitions) {
      closed_timestamp = std::min(closed_timestamp, merger_.GetClosedTimestamp(id));
    }
    if (closed_timestamp >= end_timestamp_ || (merger_.buffered_size() > kMaxPrefetchSize &&
                                               closed_timestamp > merger_.closed_timestamp())) {
      return;
    }
    ChangeLogRequest request;
    const Timestamp awaited_timestamp = end_timestamp_ == transaction::kMaxTimestamp
                                            ? merger_.max_change_timestamp()
                                            : end_timestamp_;
    if (closed_timestamp < awaited_timestamp) request.set_close_timestamp(awaited_timestamp);
    if (cursor.id == 0) {
      cursor.id = (*context_.resources.environment.random)() | 1;
      DescribeCursor(cursor, request);
    }
    request.set_cursor_id(cursor.id);
    request.set_needed_timestamp(closed_timestamp);
    cursor.call =
        std::make_unique<LeafClient::Call>(&context_.leaves, endpoint, std::move(request), &event_);
    cursor.deadline = context_.GetTime() + kRequestTimeout;
  }

  void DescribeCursor(const LeafCursor& cursor, ChangeLogRequest& request) const {
    request.set_start_timestamp(start_timestamp_);
    request.set_accepts_image_pieces(shortener_.has_value());
    request.set_seek_timestamp(transaction::kMaxTimestamp);
    for (const PartitionId id : cursor.partitions) {
      const PartitionState& partition = partitions_.at(id);
      ChangeLogRequest::Partition& entry = *request.add_partitions();
      entry.set_id(id);
      entry.set_next_lsn(partition.next_lsn);
      if (shortener_) shortener_->DescribeProgress(entry);
      entry.set_min_epoch(map_->GetPartition(id).loss_epoch());
      const Timestamp timestamp = merger_.GetClosedTimestamp(id);
      Timestamp margin = timestamp == start_timestamp_ ? kFirstSeekMargin : kSeekMargin;
      if (partition.search_count + 1 == kMaxSearchCount) margin = timestamp;
      request.set_seek_timestamp(
          std::min(request.seek_timestamp(), timestamp - std::min(timestamp, margin)));
    }
  }

  Status FinishCall(rpc::Endpoint endpoint, LeafCursor& cursor) {
    if (!cursor.call || (!cursor.call->is_finished() && context_.GetTime() < cursor.deadline)) {
      return OkStatus();
    }
    const bool has_reply = cursor.call->reply().has_value();
    const ChangeLogReply reply = std::move(cursor.call->reply()).value_or(ChangeLogReply());
    cursor.call = nullptr;
    if (!has_reply || reply.is_cursor_unknown()) cursor.id = 0;
    cursor.has_more_records = reply.has_more_records() || reply.is_cursor_unknown();
    std::set<PartitionId> exhausted_ids;
    for (const ChangeLogReply::Partition& page : reply.partitions()) {
      if (!cursor.partitions.contains(page.id())) continue;
      TL_RETURN_IF_ERROR(AddPage(page));
      if (page.has_gap()) exhausted_ids.insert(page.id());
    }
    for (const PartitionId id : cursor.partitions) {
      if (!cursor.has_more_records && map_->FindPrimary(id) != endpoint) exhausted_ids.insert(id);
    }
    for (const PartitionId id : exhausted_ids) {
      partitions_[id].searched_endpoints.insert(endpoint);
      partitions_[id].has_unreachable_leaf |= !has_reply;
      AssignPartition(id, std::nullopt);
      if (merger_.GetClosedTimestamp(id) < end_timestamp_) TL_RETURN_IF_ERROR(ChooseLeaf(id));
    }
    return OkStatus();
  }

  Status AddPage(const ChangeLogReply::Partition& page) {
    PartitionState& partition = partitions_[page.id()];
    if (page.next_lsn() > partition.next_lsn) partition = {page.next_lsn(), partition.endpoint};
    if (shortener_ && !page.image_piece().empty()) return shortener_->AddImagePiece(page);
    std::string storage;
    for (ByteReader records(page.records()); !records.empty();) {
      std::string_view payload = records.ReadString();
      if (shortener_) {
        TL_ASSIGN_OR_RETURN(payload, shortener_->ShortenRecord(page, payload, &storage));
      }
      TL_RETURN_IF_ERROR(merger_.AddRecord(page.id(), payload));
    }
    return OkStatus();
  }

  const ReaderContext& context_;
  const Stream& stream_;
  const Timestamp start_timestamp_;
  const Timestamp end_timestamp_;
  spill::ChunkSpiller spiller_ = context_.CreateSpiller();
  transaction::ChangeMerger merger_;
  std::optional<RecordShortener> shortener_;
  MemoryReservation memory_;
  topology::ClusterMapPointer map_;
  MonotonicTime next_poll_time_ = MonotonicTime::min();
  io::FiberEvent event_;
  std::map<PartitionId, PartitionState> partitions_;
  std::map<rpc::Endpoint, LeafCursor> cursors_;
};

}  // namespace

Status ReadCommits(const ReaderContext& context, const Stream& stream, Timestamp start_timestamp,
                   Timestamp end_timestamp,
                   absl::FunctionRef<Status(const transaction::MergedChange&)> visit,
                   absl::FunctionRef<Status(Timestamp)> report_progress,
                   LargeValueStore* large_values) {
  ChangeSource source(context, stream, start_timestamp, end_timestamp, large_values);
  while (true) {
    TL_RETURN_IF_ERROR(context.check_interrupt());
    TL_RETURN_IF_ERROR(source.Poll());
    while (const auto change = source.merger().TakeChange(end_timestamp)) {
      if (change->type == transaction::RecordType::kCommit) TL_RETURN_IF_ERROR(visit(*change));
      TL_RETURN_IF_ERROR(context.check_interrupt());
    }
    const Timestamp timestamp = std::min(source.merger().closed_timestamp(), end_timestamp);
    TL_RETURN_IF_ERROR(report_progress(timestamp));
    if (timestamp == end_timestamp) return OkStatus();
    source.WaitForReply();
  }
}

}  // namespace twinleaf::binlog

#include "transaction/coordinator/read_coordinator.h"

#include <algorithm>
#include <atomic>
#include <numeric>
#include <utility>
#include <vector>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "base/node_memory.h"
#include "io/long_work.h"
#include "transaction/coordinator/call_upload.h"
#include "transaction/coordinator/forwarded_writes.h"

namespace twinleaf::transaction {
namespace {

// The chunks in flight are divided among the streams of a call, within these bounds per stream.
constexpr size_t kTotalChunkWindow = 64;
constexpr size_t kMinChunkWindow = 2;
constexpr size_t kMaxChunkWindow = 16;
// Once streams take this part of the memory budget, new ones get the minimum window.
constexpr size_t kWideWindowDivisor = 8;
// A row is received, decoded and encoded for the client. The last two account for themselves.
constexpr size_t kRowCopyCount = 3;
// Such a result fits in the output buffers of its connection, so it waits for no client.
constexpr size_t kMaxUncountedOutputSize = size_t{512} << 10;
// Of the only long result of a node.
constexpr size_t kMaxUncountedExcessSize = size_t{2} << 20;
constexpr size_t kMaxSplitStreamCount = 256;
constexpr size_t kMaxNarrowTargetCount = 256;
// After a wide read has met a write. So at most one in 17 reads of a program wastes a round.
constexpr uint32_t kPinnedReadCountAfterConflict = 16;
// Of a snapshot during which further partitions fail.
constexpr int kMaxPinRepetitionCount = 3;
constexpr Duration kMinAdmissionPollPeriod = std::chrono::microseconds(500);
constexpr Duration kMaxAdmissionPollPeriod = std::chrono::milliseconds(16);

// Returns whether a read is likely to meet a concurrent write, if there are any.
bool IsWide(const access::Program& program, size_t target_count) {
  return program.kind == access::Program::Kind::kScan || target_count > kMaxNarrowTargetCount;
}

// Divides the targets of each request of a scan among the scan loops of its shard. The requests of
// one link stay adjacent and in order, so the concatenation of their streams keeps its order.
// With `splits_all`, each target gets a request of its own.
void SplitRequests(List<Request>& requests, bool splits_all) {
  const size_t max_part_count = std::max<size_t>(kMaxSplitStreamCount / requests.size(), 1);
  List<Request> parts;
  for (const Request& request : requests) {
    const std::span<const uint32_t> indexes(request.target_indexes);
    const size_t part_count = splits_all
                                  ? indexes.size()
                                  : std::clamp<size_t>(request.link->scan_parallelism, 1,
                                                       std::min(max_part_count, indexes.size()));
    for (size_t i = 0; i < part_count; ++i) {
      parts.push_back({.link = request.link,
                       .target_indexes = {indexes.begin() + i * indexes.size() / part_count,
                                          indexes.begin() + (i + 1) * indexes.size() / part_count},
                       .event = request.event});
    }
  }
  requests = std::move(parts);
}

uint32_t ChooseChunkWindow(size_t stream_count) {
  if (StreamReservation::GetTotalSize() + kTotalChunkWindow * kChunkUnit >
      GetMemoryBudget() / kWideWindowDivisor)
    return kMinChunkWindow;
  return std::clamp(kTotalChunkWindow / std::max<size_t>(stream_count, 1), kMinChunkWindow,
                    kMaxChunkWindow);
}

// Returns whether a request of `invocation` may be sent in parts.
bool IsLarge(const Invocation& invocation) {
  size_t argument_size = invocation.shared_arguments.size();
  for (const access::Target& target : invocation.targets) argument_size += target.arguments.size();
  return IsLargeCall(invocation.program, argument_size);
}

// The window, and the chunk that is being read. Large rows account for themselves.
size_t GetStreamSize(uint32_t chunk_window) { return chunk_window * kChunkUnit * 3 / 2; }

// Returns whether the aggregator and the leaves have room for one stream for each target.
bool CanStreamEachTarget(const List<Request>& requests, size_t target_count) {
  constexpr size_t kMaxStreamsPerLink = 16;
  return target_count <= kMaxSplitStreamCount &&
         StreamReservation::GetTotalSize() +
                 target_count * GetStreamSize(ChooseChunkWindow(target_count)) <=
             GetMemoryBudget() / kWideWindowDivisor &&
         std::ranges::all_of(requests, [](const Request& request) {
           return request.target_indexes.size() <= kMaxStreamsPerLink;
         });
}

// Returns the memory of the replies so far: the windows of the streams that go on, and the outputs
// of the others unless they are short.
size_t MeasureStreams(const List<Request>& requests, uint32_t chunk_window,
                      bool has_other_results) {
  const size_t stream_size = GetStreamSize(chunk_window);
  bool has_streams = false;
  size_t total_size = 0;
  size_t excess_size = 0;
  for (const Request& request : requests) {
    size_t size = 0;
    for (const std::string& chunk : request.outputs) size += chunk.size();
    // One chunk can exceed the window. If it is split, it accounts for itself.
    excess_size += std::max(std::min(size, kMaxUnsplitChunkSize), stream_size) - stream_size;
    const bool is_stream = request.is_in_flight() && request.has_reply;
    has_streams |= is_stream;
    total_size += is_stream ? stream_size : std::min(size, stream_size);
  }
  // The excess has arrived already. It limits the number of results, but refuses no single one.
  if (has_other_results || excess_size > kMaxUncountedExcessSize) {
    total_size = std::clamp(GetMemoryBudget() / 3, total_size, total_size + excess_size);
  }
  return has_streams || total_size > kMaxUncountedOutputSize ? total_size : 0;
}

class ReadResult final : public access::CallResult {
 public:
  explicit ReadResult(SessionState* session)
      : session_(session), batch_(session->router, &session->waiter) {}

  size_t GetStreamCount() const override { return batch_.requests().size(); }

  StatusOr<std::string_view> ReadChunk(size_t stream_index) override {
    Request& request = batch_.requests()[stream_index];
    if (const size_t size = request.current_chunk.size(); size > kMaxUnsplitChunkSize)
        [[unlikely]] {
      std::string().swap(request.current_chunk);
      split_chunk_memory_.ForceResize(split_chunk_memory_.size() -
                                      std::min(size, split_chunk_memory_.size()));
    }
    TL_RETURN_IF_ERROR(ReceiveChunk(request));
    if (request.split_chunk_size != 0) [[unlikely]] {
      TL_RETURN_IF_ERROR(JoinChunkParts(request));
    }
    return request.current_chunk;
  }

  StreamReservation& stream_memory() { return stream_memory_; }
  RequestBatch& batch() { return batch_; }
  const RequestBatch& batch() const { return batch_; }

 private:
  Status JoinChunkParts(Request& request) {
    const size_t size = std::exchange(request.split_chunk_size, 0);
    constexpr size_t kMaxChunkSize = size_t{4} << 30;
    if (size > kMaxChunkSize) {
      return MakeError(errors::kInternal, "a chunk has {} bytes, the limit is {}", size,
                       kMaxChunkSize);
    }
    MemoryReservation memory;
    TL_RETURN_IF_ERROR(io::WaitForMemory("Receiving a large row", size * kRowCopyCount, memory));
    std::string chunk = std::move(request.current_chunk);
    chunk.reserve(size);
    while (chunk.size() < size) {
      TL_RETURN_IF_ERROR(ReceiveChunk(request));
      if (request.current_chunk.empty())
        return MakeError(errors::kInternal, "a stream ended within a chunk");
      chunk.append(request.current_chunk);
    }
    request.current_chunk = std::move(chunk);
    split_chunk_memory_.ForceResize(split_chunk_memory_.size() + size);
    return OkStatus();
  }

  // Sets `request.current_chunk`, which is empty at the end of the stream.
  Status ReceiveChunk(Request& request) {
    request.current_chunk.clear();
    std::optional<LeafWaitScope> leaf_wait;
    for (StatementWaiter& waiter = session_->waiter;; waiter.event.Wait()) {
      TL_RETURN_IF_ERROR(waiter.interruption);
      if (!request.status.ok()) return session_->NoteFailure(TranslateLateError(request.status));
      if (!request.outputs.empty()) break;
      if (!request.is_in_flight()) return OkStatus();
      if (!leaf_wait) leaf_wait.emplace(std::span(&request, 1));
    }
    leaf_wait.reset();
    session_->router->cluster_clock().WaitUntilPassed(request.revealed_time);
    request.current_chunk = std::move(request.outputs.front());
    request.outputs.erase(request.outputs.begin());
    if (request.is_in_flight()) request.link->channel.Send(AcknowledgeChunk{request.id});
    return OkStatus();
  }

  // After the first chunk, the call cannot be repeated.
  static Status TranslateLateError(const Status& status) {
    if (!HasErrorCode(status, errors::kInDoubt) && !access::NeedsRestart(status)) {
      return status;
    }
    return MakeError(errors::kRetryable, "a read could not be completed: {}; try again",
                     GetMessage(status));
  }

  SessionState* session_;
  RequestBatch batch_;
  StreamReservation stream_memory_;
  MemoryReservation split_chunk_memory_;
};

}  // namespace

void ReadCoordinator::EndTransaction() {
  has_transaction_snapshot_ = false;
  if (IsSnapshotPinned()) conflicts_ = {};
  snapshot_ = nullptr;
}

void ReadCoordinator::BeginStatement(const access::StatementOptions& options) {
  is_single_call_ = options.is_single_call;
  is_restartable_ = options.is_restartable;
  read_timestamp_ = 0;
}

void ReadCoordinator::EndStatement() {
  state_.output_memory = {};
  if (!has_transaction_snapshot_) snapshot_ = nullptr;
}

Status ReadCoordinator::AcquireTransactionSnapshot() {
  if (!has_transaction_snapshot_ || snapshot_ != nullptr) return OkStatus();
  if (!TryAcquireClockSnapshot()) return AcquirePinnedSnapshot({});
  router_->cluster_clock().WaitUntilPassed(snapshot_->time());
  return OkStatus();
}

void ReadCoordinator::FillWriteCall(Call& call) const {
  if (!has_transaction_snapshot_) return;
  if (snapshot_ != nullptr) snapshot_->FillCall(call);
}

Link* ReadCoordinator::FindLink(PartitionId partition) const {
  if (snapshot_ != nullptr) return snapshot_->FindLink(partition);
  return router_->FindLink(partition);
}

void ReadCoordinator::AddWriteConflicts(const Request& request) {
  if (!has_transaction_snapshot_ || !IsSnapshotPinned()) return;
  conflicts_.written_partitions.insert(request.partitions.begin(), request.partitions.end());
  for (ByteReader reader(request.write_conflicts); !reader.empty();) {
    Reply::WriteConflict conflict;
    Decode(reader, conflict);
    conflicts_.keys.emplace(conflict.key, conflict.partition);
  }
}

bool ReadCoordinator::NeedsSnapshot(std::span<const access::Target> targets) const {
  if (targets.empty()) return false;
  if (!is_single_call_ || has_transaction_snapshot_) return true;
  return std::ranges::any_of(targets.subspan(1), [&](const access::Target& target) {
    return router_->FindLink(target.partition) != router_->FindLink(targets[0].partition);
  });
}

bool ReadCoordinator::CanReadAtTimestamp(const Invocation& invocation) const {
  if (has_transaction_snapshot_) return false;
  if (!IsWide(invocation.program, invocation.targets.size())) {
    return is_single_call_ || is_restartable_;
  }
  return is_single_call_ && invocation.program.pinned_read_count == 0;
}

bool ReadCoordinator::TryAcquireClockSnapshot() {
  // With a fencing token, the snapshot must follow the fencing barrier of every shard.
  if (!has_transaction_snapshot_ || state_.waiter.fencing_token != 0) return false;
  topology::ClusterMapPointer map = router_->map();
  const std::optional<ClusterTime> time =
      router_->cluster_clock().ChooseSnapshotTime(router_->link_count());
  if (time) snapshot_ = std::make_unique<ClockSnapshot>(router_, *time, std::move(map));
  return time.has_value();
}

ClockSnapshot* ReadCoordinator::FindClockSnapshot() const {
  return dynamic_cast<ClockSnapshot*>(snapshot_.get());
}

StatusOr<bool> ReadCoordinator::PrepareClockSnapshotRetry(const Status& failure,
                                                          PartitionId partition,
                                                          RetryState& retry) {
  ClockSnapshot& snapshot = *FindClockSnapshot();
  const bool is_refused = HasErrorCode(failure, errors::kNotServing);
  if (is_refused && !std::ranges::binary_search(snapshot.ListMovedPartitions(), partition)) {
    TL_RETURN_IF_ERROR(state_.WaitBeforeRetry(partition, retry));
    return true;
  }
  if (is_refused || access::GetRetryReason(failure) == access::RetryReason::kPartitionUnavailable) {
    if (state_.transaction != nullptr) state_.transaction->copy_positions.erase(partition);
    return snapshot.TryNextFormerCopy(partition);
  }
  router_->cluster_clock().ReportRefusedSnapshot(snapshot.time().generation);
  return false;
}

Status ReadCoordinator::AcquirePinnedSnapshot(std::span<const access::Target> targets) {
  std::vector<PartitionId> partitions;
  const bool is_single_call = is_single_call_ && !has_transaction_snapshot_;
  if (is_single_call) {
    partitions.reserve(targets.size());
    for (const access::Target& target : targets) partitions.push_back(target.partition);
  } else {
    partitions.resize(router_->partition_count());
    std::iota(partitions.begin(), partitions.end(), 0);
  }
  List<PartitionId> likely_missing;
  int repetition_count = 0;
  for (RetryState retry;;) {
    auto snapshot = std::make_unique<PinnedSnapshot>(router_);
    TL_RETURN_IF_ERROR(snapshot->Acquire(partitions, is_single_call || has_transaction_snapshot_,
                                         likely_missing, &state_.waiter));
    // It does without the partitions that have failed, but waits for one that is moving.
    const auto moving = std::ranges::find_if(partitions, [&](PartitionId id) {
      return snapshot->FindLink(id) == nullptr && router_->IsAvailable(id);
    });
    for (auto id = partitions.begin(); id != moving; ++id) {
      if (snapshot->FindLink(*id) != nullptr) router_->NoteSuccess(*id);
    }
    if (moving == partitions.end() || !router_->WaitBeforeRetry(*moving, retry).ok()) {
      // Unlike a statement, a transaction cannot start again when a read fails.
      if (has_transaction_snapshot_ && snapshot->has_unannounced_gap() &&
          ++repetition_count <= kMaxPinRepetitionCount) {
        likely_missing = snapshot->missing_partitions();
        continue;
      }
      if (has_transaction_snapshot_) TL_RETURN_IF_ERROR(snapshot->WaitForSeals(&state_.waiter));
      snapshot_ = std::move(snapshot);
      return OkStatus();
    }
  }
}

// Waits for the first reply of every stream, so that errors that call for a repetition precede all
// chunks. Returns errors::kNotServing, and sets `*refused`, if the call must be routed again.
Status ReadCoordinator::SendReads(const Invocation& invocation, RequestBatch& batch,
                                  StreamReservation& memory, PartitionId* refused) {
  for (uint32_t i = 0; i < invocation.targets.size(); ++i) {
    *refused = invocation.targets[i].partition;
    Link* link = FindLink(*refused);
    if (!IsUsable(link)) return MakeErrorFromText(errors::kNotServing, "");
    batch.AddTarget(link, i);
  }
  // More streams would only add to the work of merging a long output.
  const bool is_scan = invocation.program.kind == access::Program::Kind::kScan;
  // Only one call sees one present state, so several need a snapshot or a timestamp.
  const bool can_split = IsSnapshotPinned() || read_timestamp_ != 0;
  if (is_scan && can_split && !invocation.targets.empty() && !IsLarge(invocation)) {
    // A short result is cheaper to sort than to fetch with many requests.
    const bool splits_all = invocation.program.prefers_single_partitions &&
                            !router_->scan_admission().HasShortResult(invocation.program.id) &&
                            CanStreamEachTarget(batch.requests(), invocation.targets.size());
    if (splits_all || !invocation.program.has_long_output)
      SplitRequests(batch.requests(), splits_all);
  }
  Read message;
  message.read_timestamp = read_timestamp_;
  if (state_.transaction != nullptr) message.transaction = state_.transaction->start_timestamp();
  const bool releases_snapshot =
      snapshot_ != nullptr && is_single_call_ && !has_transaction_snapshot_;
  if (snapshot_ != nullptr) {
    snapshot_->FillCall(message);
    if (const ClockSnapshot* snapshot = FindClockSnapshot()) {
      message.moved_partitions = snapshot->ListMovedPartitions();
    }
    message.has_newer_catalog =
        has_transaction_snapshot_ && snapshot_->catalog_version() != router_->catalog_version();
  }
  message.chunk_window = ChooseChunkWindow(batch.requests().size());
  for (size_t i = 0; i < batch.requests().size(); ++i) {
    Request& request = batch.requests()[i];
    const bool is_last_on_link =
        i + 1 == batch.requests().size() || batch.requests()[i + 1].link != request.link;
    message.is_further_part = i > 0 && batch.requests()[i - 1].link == request.link;
    message.releases_snapshot = releases_snapshot && is_last_on_link;
    if (is_single_call_ && !has_transaction_snapshot_) PaceFanOut(i);
    state_.SendCall(invocation, message, request);
  }
  // Each reply counts when it arrives, or a burst of fan-outs would fill the memory while each one
  // waits for its slowest leaf.
  const auto has_failed = [](const Request& request) {
    return !request.status.ok() || NeedsRerouting(request);
  };
  const bool has_other_results = StreamReservation::GetTotalSize() != 0;
  const Request* failed = nullptr;
  for (const LeafWaitScope leaf_wait(batch.requests());; state_.waiter.event.Wait()) {
    if (const auto found = std::ranges::find_if(batch.requests(), has_failed);
        found != batch.requests().end()) {
      failed = &*found;
      break;
    }
    TL_RETURN_IF_ERROR(state_.waiter.interruption);
    message.chunk_window =
        std::min(message.chunk_window, ChooseChunkWindow(batch.requests().size()));
    const size_t size = MeasureStreams(batch.requests(), message.chunk_window, has_other_results);
    const bool has_all_replies = std::ranges::all_of(batch.requests(), &Request::has_reply);
    if (is_scan && (has_all_replies || size != 0)) {
      router_->scan_admission().RecordResult(invocation.program.id, /*is_short=*/size == 0);
    }
    if (size != 0) TL_RETURN_IF_ERROR(memory.Resize(size));
    if (has_all_replies) break;
  }
  // The link of `failed` can recover during the wait.
  const bool needs_rerouting = failed != nullptr && NeedsRerouting(*failed);
  batch.WaitForRevealedCommits();
  if (failed == nullptr) {
    if (is_scan) {
      invocation.program.has_long_output =
          std::ranges::any_of(batch.requests(), [](const Request& request) {
            return request.is_in_flight() || request.outputs.size() > 1;
          });
    }
    if (releases_snapshot && state_.waiter.interruption.ok()) {
      dynamic_cast<PinnedSnapshot&>(*snapshot_).MarkReleased();
    }
    return state_.waiter.interruption;
  }
  *refused = invocation.GetRefusedPartition(*failed);
  // This error names a partition only if that is stalled.
  if (HasErrorCode(failed->status, errors::kRetryable) && !failed->partitions.empty()) {
    router_->NoteStalledLeaf(failed->link->channel.endpoint().node_id);
  }
  return needs_rerouting ? MakeErrorFromText(errors::kNotServing, "") : failed->status;
}

StatusOr<std::unique_ptr<access::CallResult>> ReadCoordinator::CallRead(
    const Invocation& invocation) {
  auto result = std::make_unique<ReadResult>(&state_);
  std::optional<ScanAdmission::Ticket> ticket;
  if (invocation.program.kind == access::Program::Kind::kScan) {
    TL_ASSIGN_OR_RETURN(ticket, WaitForScanAdmission(invocation));
  }
  const bool had_snapshot = snapshot_ != nullptr;
  const Status status = SendSnapshotReads(invocation, result->batch(), result->stream_memory());
  if (ticket) router_->scan_admission().EndRound(*ticket);
  // A write that starts after the first read has returned must be above the snapshot.
  if (!had_snapshot && snapshot_ != nullptr) {
    router_->cluster_clock().WaitUntilPassed(snapshot_->time());
  }
  TL_RETURN_IF_ERROR(status);
  return result;
}

std::shared_ptr<const ReadMerger::Chunks> ReadCoordinator::CopyOutput(
    const access::CallResult& result) {
  const Request& request = static_cast<const ReadResult&>(result).batch().requests()[0];
  // Only the first reply is known to reveal no commit that a later snapshot could miss.
  if (request.is_in_flight() || !request.status.ok() || request.outputs.size() > 1 ||
      request.split_chunk_size != 0 ||
      (!request.outputs.empty() && request.outputs[0].size() > 2 * kChunkUnit)) {
    return nullptr;
  }
  return std::make_shared<ReadMerger::Chunks>(request.outputs.begin(), request.outputs.end());
}

// Returns no ticket if the program turns out to need none.
StatusOr<std::optional<ScanAdmission::Ticket>> ReadCoordinator::WaitForScanAdmission(
    const Invocation& invocation) {
  ScanAdmission& admission = router_->scan_admission();
  const size_t stream_count = std::min(invocation.targets.size(), router_->link_count());
  for (Duration period = kMinAdmissionPollPeriod; !admission.HasShortResult(invocation.program.id);
       period = std::min(2 * period, kMaxAdmissionPollPeriod)) {
    const auto ticket = admission.TryStartRound(
        {invocation.program.id, stream_count * GetStreamSize(ChooseChunkWindow(stream_count)),
         router_->clock().GetMonotonicTime()});
    if (ticket) return ticket;
    router_->SleepWithJitter(period);
    TL_RETURN_IF_ERROR(state_.waiter.interruption);
  }
  return std::nullopt;
}

Status ReadCoordinator::SendSnapshotReads(const Invocation& invocation, RequestBatch& batch,
                                          StreamReservation& memory) {
  // The state that an earlier call has read cannot be replaced.
  const bool has_earlier_read = snapshot_ != nullptr || read_timestamp_ != 0;
  if (read_timestamp_ != 0 && !CanReadAtTimestamp(invocation)) {
    return MakeRetryError(access::RetryReason::kSnapshotConflict,
                          "a long read needs a pinned snapshot");
  }
  bool has_met_write = false;
  for (RetryState retry;;) {
    if (!has_earlier_read && snapshot_ == nullptr && NeedsSnapshot(invocation.targets)) {
      // An unavailable target fails the call before any other shard is involved.
      const auto unusable = std::ranges::find_if(invocation.targets, [&](const auto& target) {
        return !IsUsable(router_->FindLink(target.partition));
      });
      if (unusable != invocation.targets.end()) {
        TL_RETURN_IF_ERROR(state_.WaitBeforeRetry(unusable->partition, retry));
        continue;
      }
      if (!has_met_write && CanReadAtTimestamp(invocation)) {
        read_timestamp_ = router_->clock().CreateTimestamp();
      } else if (has_met_write || !TryAcquireClockSnapshot()) {
        // Threads that race here lose a decrement at worst.
        std::atomic<uint32_t>& pinned_count = invocation.program.pinned_read_count;
        pinned_count =
            has_met_write ? kPinnedReadCountAfterConflict : std::max<uint32_t>(pinned_count, 1) - 1;
        TL_RETURN_IF_ERROR(AcquirePinnedSnapshot(invocation.targets));
      }
    }
    if (snapshot_ != nullptr && state_.transaction != nullptr) {
      TL_RETURN_IF_ERROR(CopyForwardedWrites(state_, *snapshot_, invocation.targets));
    }
    PartitionId refused = 0;
    Status status = SendReads(invocation, batch, memory, &refused);
    if (status.ok()) return status;
    batch.Clear();
    const bool is_refused = HasErrorCode(status, errors::kNotServing);
    if (!is_refused && !access::NeedsRestart(status)) return status;
    if (FindClockSnapshot() != nullptr) {
      TL_ASSIGN_OR_RETURN(const bool can_retry, PrepareClockSnapshotRetry(status, refused, retry));
      if (can_retry) continue;
    }
    if (has_earlier_read && has_transaction_snapshot_) {
      return MakeError(errors::kRetryable,
                       "the transaction's snapshot is not available in partition {}; try again",
                       refused);
    }
    has_met_write |= !is_refused;
    if (!has_earlier_read) {
      snapshot_ = nullptr;
      read_timestamp_ = 0;
    }
    if (is_refused) TL_RETURN_IF_ERROR(state_.WaitBeforeRetry(refused, retry));
    if (has_earlier_read && (snapshot_ != nullptr || !is_refused)) {
      return MakeRetryError(access::RetryReason::kSnapshotConflict,
                            "the statement's snapshot is not available in partition {}", refused);
    }
  }
}

}  // namespace twinleaf::transaction

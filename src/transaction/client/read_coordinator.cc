#include "transaction/client/read_coordinator.h"

#include <algorithm>
#include <atomic>
#include <numeric>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "transaction/client/call_upload.h"
#include "transaction/client/read_result.h"

namespace twinleaf::transaction {
namespace {

constexpr size_t kMaxSplitStreamCount = 256;
constexpr size_t kMaxNarrowTargetCount = 256;
// After a wide read has met a write. So at most one in 17 reads of a program wastes a round.
constexpr uint32_t kPinnedReadCountAfterConflict = 16;
// Of one read, each at a later timestamp. A transaction's first read then pins a snapshot.
constexpr int kMaxLazyAttemptCount = 3;

// Returns whether a read is likely to meet a concurrent write, if there are any.
bool IsWide(const access::Program& program, size_t target_count) {
  return program.kind == access::Program::Kind::kScan || target_count > kMaxNarrowTargetCount;
}

// Divides the targets of each request of a scan among the scan loops of its shard. The requests of
// one link stay adjacent and in order, so the concatenation of their streams keeps its order.
void SplitRequests(List<Request>& requests) {
  const size_t max_part_count = std::max<size_t>(kMaxSplitStreamCount / requests.size(), 1);
  List<Request> parts;
  for (const Request& request : requests) {
    const std::span<const uint32_t> indexes(request.target_indexes);
    const size_t part_count = std::clamp<size_t>(request.link->scan_parallelism, 1,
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

size_t EstimateStreamCount(const Router& router, const Invocation& invocation) {
  size_t count = router.link_count();
  const Link* link = router.FindLink(invocation.targets[0].partition);
  if (link != nullptr && invocation.program.kind == access::Program::Kind::kScan)
    count = std::max(count, std::min(count * link->scan_parallelism, kMaxSplitStreamCount));
  return std::min(count, invocation.targets.size());
}

// Returns whether a request of `invocation` may be sent in parts.
bool IsLarge(const Invocation& invocation) {
  size_t argument_size = invocation.shared_arguments.size();
  for (const access::Target& target : invocation.targets) argument_size += target.arguments.size();
  return IsLargeCall(invocation.program, argument_size);
}

// Returns a timestamp that includes the versions that have failed the reads of `batch`.
Timestamp GetConflictTimestamp(const RequestBatch& batch) {
  Timestamp timestamp = 0;
  for (const Request& request : batch.requests()) {
    if (!request.status.ok()) timestamp = std::max(timestamp, request.timestamp);
  }
  return timestamp;
}

}  // namespace

void ReadCoordinator::EndTransaction() {
  has_transaction_snapshot_ = false;
  if (IsSnapshotPinned()) conflicts_ = {};
  lazy_snapshot_.reset();
  predictor_.reset();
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
  return AcquireSnapshot({});
}

void ReadCoordinator::FillWriteCall(Call& call) {
  if (!has_transaction_snapshot_) return;
  if (snapshot_ != nullptr) call.snapshot_id = snapshot_->id();
  if (!lazy_snapshot_) return;
  lazy_snapshot_->FillCall(call);
  lazy_snapshot_->read_log().MarkIncomplete();  // Write conflicts depend on the timestamp.
}

Link* ReadCoordinator::FindLink(PartitionId partition) const {
  if (snapshot_ != nullptr) return snapshot_->FindLink(partition);
  return lazy_snapshot_ ? lazy_snapshot_->FindLink(partition) : router_->FindLink(partition);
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

Status ReadCoordinator::AcquireSnapshot(std::span<const access::Target> targets) {
  std::vector<PartitionId> partitions;
  const bool is_single_call = is_single_call_ && !has_transaction_snapshot_;
  if (is_single_call) {
    partitions.reserve(targets.size());
    for (const access::Target& target : targets) partitions.push_back(target.partition);
  } else {
    partitions.resize(router_->partition_count());
    std::iota(partitions.begin(), partitions.end(), 0);
  }
  for (RetryState retry;;) {
    auto snapshot = std::make_unique<ClusterSnapshot>(router_);
    TL_RETURN_IF_ERROR(snapshot->Acquire(
        partitions, is_single_call, predictor_ && UsesLazySnapshots(*router_), &state_.waiter));
    // It does without the partitions that have failed, but waits for one that is moving.
    const auto moving = std::ranges::find_if(partitions, [&](PartitionId id) {
      return snapshot->FindLink(id) == nullptr && router_->IsAvailable(id);
    });
    for (auto id = partitions.begin(); id != moving; ++id) {
      if (snapshot->FindLink(*id) != nullptr) router_->NoteSuccess(*id);
    }
    if (moving == partitions.end() || !router_->WaitBeforeRetry(*moving, retry).ok()) {
      snapshot_ = std::move(snapshot);
      return OkStatus();
    }
  }
}

// Waits for the first reply of every stream, so that errors that call for a repetition precede all
// chunks. Returns errors::kNotServing, and sets `*refused`, if the call must be routed again.
Status ReadCoordinator::SendReads(const Invocation& invocation, RequestBatch& batch,
                                  PartitionId* refused) {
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
  if (is_scan && can_split && !invocation.targets.empty() && !invocation.program.has_long_output &&
      !IsLarge(invocation)) {
    SplitRequests(batch.requests());
  }
  transaction::Call message{.read_timestamp = read_timestamp_};
  if (state_.transaction != nullptr) message.transaction = state_.transaction->start_timestamp();
  const bool releases_snapshot =
      snapshot_ != nullptr && is_single_call_ && !has_transaction_snapshot_;
  if (snapshot_ != nullptr) {
    message.snapshot_id = snapshot_->id();
    if (has_transaction_snapshot_ && snapshot_->catalog_version() != router_->catalog_version()) {
      message.flags |= Call::kHasNewerCatalog;
    }
  }
  const size_t stream_count = std::max<size_t>(batch.requests().size(), 1);
  window_size_ = std::clamp(max_total_window_size_ / stream_count, kMinWindowSize,
                            ChooseWindowSize(stream_count));
  message.window_size = window_size_;
  const uint8_t flags = message.flags;
  for (size_t i = 0; i < batch.requests().size(); ++i) {
    Request& request = batch.requests()[i];
    const bool is_last_on_link =
        i + 1 == batch.requests().size() || batch.requests()[i + 1].link != request.link;
    message.flags = releases_snapshot && is_last_on_link ? flags | Call::kReleasesSnapshot : flags;
    if (is_single_call_ && !has_transaction_snapshot_) router_->fan_outs().PaceRequest(i);
    if (lazy_snapshot_) lazy_snapshot_->FillCall(message);
    state_.SendCall(invocation, message, request);
  }
  const Request* failed = batch.Wait(
      true, [](const Request& request) { return !request.has_reply; },
      [](const Request& request) { return !request.status.ok() || NeedsRerouting(request); });
  if (failed == nullptr) {
    if (is_scan) {
      invocation.program.has_long_output =
          std::ranges::any_of(batch.requests(), [](const Request& request) {
            return request.is_in_flight() || request.outputs.size() > 1;
          });
    }
    if (releases_snapshot && state_.waiter.interruption.ok()) snapshot_->MarkReleased();
    return state_.waiter.interruption;
  }
  *refused = invocation.GetRefusedPartition(*failed);
  return NeedsRerouting(*failed) ? MakeErrorFromText(errors::kNotServing, "") : failed->status;
}

StatusOr<std::unique_ptr<access::CallResult>> ReadCoordinator::CallRead(
    const std::shared_ptr<const access::Program>& program, const Invocation& invocation) {
  std::optional<FanOutScheduler::Admission> admission;
  if (std::min(invocation.targets.size(), router_->link_count()) > kMaxUnscheduledShardCount) {
    admission.emplace(router_->fan_outs(), *program, state_.waiter);
    TL_RETURN_IF_ERROR(
        admission->Wait(invocation.targets.size(), EstimateStreamCount(*router_, invocation)));
  }
  max_total_window_size_ = admission ? admission->total_window_size() : SIZE_MAX;
  auto result = std::make_unique<ReadResult>(&state_);
  const bool is_first_read = has_transaction_snapshot_ && !IsSnapshotPinned();
  if (is_first_read) predictor_.emplace(router_, program);
  if (predictor_) predictor_->NoteRead(IsWide(*program, invocation.targets.size()));
  const bool is_lazy = is_first_read ? !std::exchange(has_lazy_snapshot_failed_, false) &&
                                           predictor_->PrefersLazySnapshot()
                                     : lazy_snapshot_.has_value();
  TL_RETURN_IF_ERROR(is_lazy ? SendLazyReads(program, invocation, result->batch())
                             : SendSnapshotReads(invocation, result->batch()));
  TL_RETURN_IF_ERROR(result->ReserveWindows(window_size_));
  return result;
}

Status ReadCoordinator::SendLazyCall(const Invocation& invocation, RequestBatch& batch,
                                     PartitionId* refused) {
  Status status = SendReads(invocation, batch, refused);
  for (const access::Target& target : invocation.targets) {
    if (!lazy_snapshot_->IsFenced(target.partition)) continue;
    return MakeError(errors::kRetryable,
                     "partition {} has restarted since the transaction's snapshot; try again",
                     target.partition);
  }
  return status;
}

Status ReadCoordinator::SendLazyReads(const std::shared_ptr<const access::Program>& program,
                                      const Invocation& invocation, RequestBatch& batch) {
  const bool is_first_read = !lazy_snapshot_;
  int remaining_attempt_count = kMaxLazyAttemptCount;
  const auto advance = [&](Timestamp timestamp) {
    return --remaining_attempt_count > 0 &&
           lazy_snapshot_->Advance(timestamp, batch,
                                   [this](const Invocation& read, RequestBatch& requests) {
                                     PartitionId refused = 0;
                                     return SendLazyCall(read, requests, &refused);
                                   });
  };
  for (RetryState retry;;) {
    if (is_first_read) lazy_snapshot_.emplace(router_);
    if (!lazy_snapshot_->HasTablesOf(*program)) {
      return MakeError(errors::kRetryable,
                       "a table may have changed since the transaction's snapshot; try again");
    }
    PartitionId partition = 0;
    Status status = SendLazyCall(invocation, batch, &partition);
    const bool is_refused = HasErrorCode(status, errors::kNotServing);
    const bool is_too_old = HasErrorCode(status, errors::kSnapshotTooOld);
    if (!is_refused && !is_too_old && !HasErrorCode(status, errors::kRestartStatement)) {
      ReadLog& read_log = lazy_snapshot_->read_log();
      status.ok() ? read_log.AddRead(program, invocation, batch) : read_log.MarkIncomplete();
      if (is_first_read && !status.ok()) lazy_snapshot_.reset();
      return status;
    }
    const Timestamp conflict_timestamp = GetConflictTimestamp(batch);
    batch.Clear();
    if (is_first_read) lazy_snapshot_.reset();
    if (is_refused && (is_first_read || !lazy_snapshot_->UsesPreviousPrimary(partition))) {
      TL_RETURN_IF_ERROR(state_.WaitBeforeRetry(partition, retry));
    } else if (is_first_read) {
      if (--remaining_attempt_count == 0) return SendSnapshotReads(invocation, batch);
    } else if (is_too_old ? !lazy_snapshot_->UsePreviousPrimary(partition)
                          : is_refused || !advance(conflict_timestamp)) {
      has_lazy_snapshot_failed_ = true;
      predictor_->NoteLazySnapshotFailure();
      return MakeError(errors::kRetryable,
                       "the transaction's snapshot is not available in partition {}: {}; try again",
                       partition, is_refused || is_too_old ? "it is too old" : GetMessage(status));
    }
  }
}

Status ReadCoordinator::SendSnapshotReads(const Invocation& invocation, RequestBatch& batch) {
  // The state that an earlier call has read cannot be replaced.
  const bool has_earlier_read = snapshot_ != nullptr || read_timestamp_ != 0;
  if (read_timestamp_ != 0 && !CanReadAtTimestamp(invocation)) {
    return MakeError(errors::kRestartStatement, "a long read needs a pinned snapshot");
  }
  bool has_write_conflict = false;
  for (RetryState retry;;) {
    if (!has_earlier_read && NeedsSnapshot(invocation.targets)) {
      // An unavailable target fails the call before any other shard is involved.
      const auto unusable = std::ranges::find_if(invocation.targets, [&](const auto& target) {
        return !IsUsable(router_->FindLink(target.partition));
      });
      if (unusable != invocation.targets.end()) {
        TL_RETURN_IF_ERROR(state_.WaitBeforeRetry(unusable->partition, retry));
        continue;
      }
      if (!has_write_conflict && CanReadAtTimestamp(invocation)) {
        read_timestamp_ = router_->clock().CreateTimestamp();
      } else {
        // Threads that race here lose a decrement at worst.
        std::atomic<uint32_t>& pinned_count = invocation.program.pinned_read_count;
        pinned_count = has_write_conflict ? kPinnedReadCountAfterConflict
                                          : std::max<uint32_t>(pinned_count, 1) - 1;
        TL_RETURN_IF_ERROR(AcquireSnapshot(invocation.targets));
      }
    }
    PartitionId refused = 0;
    Status status = SendReads(invocation, batch, &refused);
    if (status.ok()) return status;
    batch.Clear();
    const bool is_refused = HasErrorCode(status, errors::kNotServing);
    if (!is_refused && !HasErrorCode(status, errors::kRestartStatement)) return status;
    if (has_earlier_read && has_transaction_snapshot_) {
      return MakeError(errors::kRetryable,
                       "the transaction's snapshot is not available in partition {}; try again",
                       refused);
    }
    has_write_conflict |= !is_refused;
    if (!has_earlier_read) {
      snapshot_ = nullptr;
      read_timestamp_ = 0;
    }
    if (is_refused) TL_RETURN_IF_ERROR(state_.WaitBeforeRetry(refused, retry));
    if (has_earlier_read && (snapshot_ != nullptr || !is_refused)) {
      return MakeError(errors::kRestartStatement,
                       "the statement's snapshot is not available in partition {}", refused);
    }
  }
}

}  // namespace twinleaf::transaction

#include "transaction/participant/read_executor.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "access/retry_reason.h"
#include "access/temporary_blocks.h"
#include "base/errors.h"
#include "base/overload_error.h"
#include "io/phase_timer.h"
#include "transaction/participant/admission/call_queue.h"
#include "transaction/participant/read_context.h"
#include "transaction/timed_wait.h"

namespace twinleaf::transaction {
namespace {

using access::Program;
using storage::ReadMode;

constexpr size_t kMaxWorkerStepCount = 65536;
// A program that the planner expects to be short skips the shard's loop after this many long runs
// in a row. One would let a rare large argument put the next short read behind the scans.
constexpr uint32_t kMaxLongRunCount = 3;
// Of the scans that have sent no chunk yet, and of those that have, which may wait for a client.
constexpr size_t kMaxScansPerLoop = 512;
constexpr size_t kMaxStreamsPerLoop = 512;
// Of one flow. They keep a scan loop busy while the shard's loop sleeps.
constexpr int kMaxBegunScansPerLoop = 8;
// How long a scan waits for a burst of others to pass.
constexpr Duration kScanSlotPollPeriod = std::chrono::milliseconds(10);
constexpr int kMaxScanSlotPollCount = 100;
// A scan's window is at most its share of this size. Other replies queue behind the chunks in
// flight, and in a burst the coordinator has chosen wide windows for all scans.
constexpr size_t kSharedWindowSize = size_t{2} << 20;
constexpr size_t kMinWindowSize = size_t{16} << 10;
// Loaded. The set-up of a larger program, or its work on one row, takes a millisecond.
constexpr size_t kMaxInlineProgramSize = size_t{4} << 20;
// A run that overshoots its budget by this factor, as with a huge row, counts as several long ones.
constexpr size_t kMaxOvershootFactor = 4;
// Several times the duration of a commit. A later outcome restarts only the reads that it affects.
constexpr Duration kPinOutcomeTimeout = std::chrono::milliseconds(20);

// Below the time for which a drain waits for the second round of a snapshot.
constexpr Duration kClockQueryTimeout = std::chrono::milliseconds(150);
constexpr Duration kClockPollPeriod = std::chrono::milliseconds(1);

// Returns the timestamp for a read of the present state that `snapshot` has pinned. It includes all
// known commits. Beyond those it is as late as the ceilings allow without a wait, so that the
// prepared transactions are likely to commit below it.
Timestamp ChoosePresentTimestamp(const Snapshot& snapshot, HybridClock& clock) {
  Timestamp minimum = 0;
  Timestamp preferred = clock.CreateTimestamp();
  for (const auto& [id, pinned] : snapshot.partitions()) {
    minimum = std::max(minimum, pinned.partition->versions().max_commit_timestamp());
    preferred = std::min(preferred, pinned.partition->limits().committed_ceiling());
  }
  return std::max(minimum, preferred);
}

// Returns the writes that the caller's transaction has buffered for `target`, or null.
StatusOr<std::shared_ptr<const WriteBuffer>> FindOwnWrites(const ShardState& shard,
                                                           const Peer& peer, const Read& call,
                                                           const Call::Target& target) {
  if (!target.has_branch) return nullptr;
  const BranchPointer branch =
      shard.branches.FindBranch({peer.coordinator_id, call.transaction}, target.partition.id);
  if (branch == nullptr) return MakeLostBranchError(target.partition.id);
  return branch->writes;
}

// If not, the snapshot has the clocks of all votes. `missing` is sorted.
bool MayHaveMissingParticipant(const WriteSet& write_set, std::span<const PartitionId> missing) {
  return write_set.participants.empty() ||
         std::ranges::any_of(write_set.participants, [&](PartitionId id) {
           return std::ranges::binary_search(missing, id);
         });
}

// Returns zero if `call` reads the present state or a pinned snapshot.
Timestamp GetRequestedTimestamp(const Read& call) {
  return call.has_clock_snapshot() ? call.snapshot_time.timestamp : call.read_timestamp;
}

// Returns whether the row store and the overlay of `partition` can serve the clock snapshot of
// `call`.
bool HasSnapshotState(const ShardState& shard, Partition& partition, const Read& call) {
  return !call.has_newer_catalog && call.moved_partitions.empty() &&
         partition.clock_intervals().Contains(call.snapshot_time) &&
         shard.history.IsUnchangedSince(partition.id(), call.snapshot_time.timestamp);
}

void NoteRunLength(const CachedProgram& program, bool is_long) {
  program.long_run_count = is_long ? std::min(program.long_run_count + 1, kMaxLongRunCount) : 0;
}

bool IsExpectedToBeLong(const CachedProgram& program) {
  return program.memory.size() > kMaxInlineProgramSize ||
         program.long_run_count >= (program.kind == Program::Kind::kScan ? 1 : kMaxLongRunCount);
}

// A later fence does not concern a snapshot, which has no row of the newer version. So a statement
// that has begun to send its result can finish.
Status CheckSnapshotSchemaBarriers(const Snapshot::PinnedPartition& pinned,
                                   const CachedProgram& program) {
  const auto is_fenced = [&](const access::TableVersion& table) {
    return table.version < GetMinimumVersion(*pinned.sealed_minimum_versions, table.table_id);
  };
  return std::ranges::any_of(program.tables, is_fenced)
             ? pinned.partition->schema_versions().CheckTables(program.tables)
             : OkStatus();
}

// A snapshot that is older than a table's schema may lack the entries of a new index.
Status CheckSchemaAge(const Snapshot::PinnedPartition& pinned, const CachedProgram& program) {
  for (const access::TableVersion& table : program.tables) {
    // A temporary table gets another id when its definition changes.
    if (access::FindBlockBarrierId(table.table_id)) continue;
    const auto fence = pinned.minimum_versions->find(table.table_id);
    // A former primary gets no fences. A table without one was in its first version.
    const bool has_later_barrier =
        pinned.partition->is_stopped()
            ? table.version > 1
            : pinned.partition->schema_versions().minimum_versions()->contains(table.table_id);
    const bool is_newer =
        fence != pinned.minimum_versions->end() ? table.version > fence->second : has_later_barrier;
    if (is_newer) {
      return MakeError(errors::kTableDefinitionChanged,
                       "Table definition has changed, please retry transaction");
    }
  }
  return OkStatus();
}

}  // namespace

// A read that needs a snapshot, because it waits or leaves the shard's loop. It runs on a fiber,
// which it gives up for the wait for an outcome if fibers are scarce.
class ReadExecutor::ReadOperation final : public Operation,
                                          public std::enable_shared_from_this<ReadOperation> {
 public:
  ReadOperation(ReadExecutor* executor, Peer& peer, const Read& call, CachedProgramPointer program)
      : Operation(executor->shard_, peer, call.request_id),
        executor_(*executor),
        shard_(*executor->shard_),
        call_(call),
        program_(std::move(program)) {
    if (!IsExpectedToBeLong(*program_)) return;
    scan_loop_use_.emplace(shard_.call_queue, call.flow,
                           kMaxBegunScansPerLoop * shard_.options.scan_parallelism);
  }

  // `missing_block` is what has kept the inline read from answering, if anything.
  void Execute(Thread thread, std::optional<storage::MissingBlock> missing_block) {
    const io::PhaseTimerScope timer_scope(&timer);
    while (WaitForBlock(std::exchange(missing_block, std::nullopt))) {
      Peer* const peer = FindPeer();
      if (peer == nullptr || is_cancelled()) return SendStatus(MakeCancelledError());
      const auto next_thread = executor_.TryInlineRead(*peer, *call_, *program_, &missing_block);
      if (!next_thread) return;
      thread = *next_thread;
    }
    waits_for_outcomes_ = ReadsPresentState() && thread == Thread::kScanLoop;
    RunAndReply(thread);
  }

  // Sends no reply if the read is suspended.
  void RunAndReply(Thread thread) {
    Status status = RunAttempt(&thread);
    if (access::NeedsRestart(status) && ReadsPresentState() && signals_ == nullptr) {
      waits_for_outcomes_ = true;
      snapshot_ = nullptr;
      status = RunAttempt(&thread);
    }
    if (resume_timer_.is_pending()) return;
    // The primary has stopped before an outcome was known. Its successor has the snapshot too.
    if (call_->has_clock_snapshot() && access::NeedsRestart(status) && !failed_id_ &&
        !has_sent_chunk_) {
      status = Refuse(call_->targets[0].partition.id);
    }
    if (HasErrorCode(status, errors::kNotServing)) {
      RefuseRequest(refused_id_);
    } else if (!status.ok()) {
      Reply reply{.status = status};
      if (failed_id_) reply.partitions.push_back({*failed_id_});
      SendChunk(std::move(reply));
    } else {
      SendChunk({.chunk = output_});
    }
  }

  void Cancel() override {
    Operation::Cancel();
    event_->Notify();
    if (resume_timer_.is_pending()) ScheduleResumption(Duration::zero());
    if (signals_ == nullptr) return;
    signals_->is_cancelled = true;
    signals_->WakeRun();
  }

  void HandleChunkAcknowledged() override {
    if (signals_ == nullptr) return;
    // A run waits for one credit, or for all of them before the first part of a split chunk.
    const uint32_t credit = ++signals_->chunk_credit;
    if (credit == 1 || credit == signals_->GetFullCredit()) signals_->WakeRun();
  }

 private:
  // An error can reveal rows too. The pinned term of a partition may have ended since.
  void AddReadPositions(Reply& reply) const {
    if (snapshot_ == nullptr) return;
    for (const Call::Target& target : call_->targets) {
      const auto pinned = snapshot_->partitions().find(target.partition.id);
      if (pinned == snapshot_->partitions().end()) continue;
      reply.read_positions.push_back(pinned->second.partition->DescribePosition());
    }
  }

  void SendChunk(Reply reply) const {
    AddReadPositions(reply);
    SendReply(reply);
  }

  // Returns whether the read should start again on the shard's loop.
  bool WaitForBlock(const std::optional<storage::MissingBlock>& block) {
    if (!block || ++block_wait_count_ > storage::kMaxBlockWaitCount) return false;
    const DiskWait wait(shard_.call_queue, call_->flow);
    return shard_.store->WaitForBlock(*block);
  }

  bool ReadsPresentState() const { return call_->snapshot_id == 0 && call_->read_timestamp == 0; }

  // Lets the fiber end. The read runs again on `thread` once `blocker` has an outcome.
  void Suspend(WriteSet* blocker, Thread thread) {
    auto& reads = executor_.suspended_reads_;
    suspension_ = {blocker, thread, reads.insert(reads.end(), shared_from_this())};
    timer.SwitchPhase(Phase::kLockWait, timer.GetTime());
    ScheduleResumption(kOutcomeTimeout);
    blocker->AddWaiter([weak_read = weak_from_this()] {
      const std::shared_ptr<ReadOperation> read = weak_read.lock();
      if (read && read->resume_timer_.is_pending()) read->ScheduleResumption(Duration::zero());
    });
  }

  void ScheduleResumption(Duration delay) {
    resume_timer_.Start(delay, [this] { Resume(); });
  }

  void Resume() {
    const std::shared_ptr<ReadOperation> read = shared_from_this();
    timer.SwitchPhase(Phase::kLeafExecution, timer.GetTime());
    executor_.suspended_reads_.erase(suspension_.position);
    if (is_cancelled()) return SendStatus(MakeCancelledError());
    const Status status = suspension_.blocker->IsFinal() ? executor_.CheckFiberLimit(*call_)
                                                         : MakeUndecidedRowError();
    if (!status.ok()) return SendStatus(status);
    executor_.fibers_.Start([read] {
      const io::PhaseTimerScope timer_scope(&read->timer);
      read->RunAndReply(read->suspension_.thread);
    });
  }

  Status Refuse(PartitionId partition) {
    refused_id_ = partition;
    return MakeErrorFromText(errors::kNotServing, "");
  }

  // Updates `*thread` as the run moves on.
  Status RunAttempt(Thread* thread) {
    if (snapshot_ == nullptr) {
      TL_RETURN_IF_ERROR(call_->has_clock_snapshot() ? PinPastState()
                         : call_->snapshot_id == 0   ? PinPresentState()
                                                     : FindSealedSnapshot());
      TL_RETURN_IF_ERROR(OpenPartitions());
    }
    // The reads that waited with this one may have shown that the program is long.
    if (*thread == Thread::kShardLoop && IsExpectedToBeLong(*program_)) *thread = Thread::kScanLoop;
    if (*thread == Thread::kShardLoop) {
      if (std::optional<Status> result = RunBounded(thread)) return *std::move(result);
    }
    // A stream cannot start again after its first chunk, and a long run should not be wasted.
    const bool can_stream =
        !snapshot_->can_conflict() || call_->snapshot_id != 0 || waits_for_outcomes_;
    if (*thread == Thread::kWorker || (!can_stream && program_->kind != Program::Kind::kScan)) {
      *thread = Thread::kWorker;
      if (std::optional<Status> result = RunBounded(thread)) return *std::move(result);
    }
    if (can_stream) return RunOnScanLoop();
    return MakeRetryError(access::RetryReason::kSnapshotConflict,
                          "a long read needs a pinned snapshot");
  }

  // On success, every target is served under a lease until the fiber waits again.
  Status WaitForTargets(std::span<const Call::Target> targets) {
    const auto is_ready = [&](const Call::Target& target) {
      const auto& partition = shard_.FindServingPartition(target.partition);
      return partition != nullptr && partition->pipeline().HasLease() &&
             shard_.HasClockReached(*partition);
    };
    for (;;) {
      const auto target = std::ranges::find_if_not(targets, is_ready);
      if (target == targets.end()) return OkStatus();
      // A copy, because the shard's table can change during the wait.
      std::shared_ptr<Partition> partition = shard_.FindServingPartition(target->partition);
      if (partition == nullptr) return Refuse(target->partition.id);
      shard_.WaitForClock(*partition);
      if (partition->pipeline().WaitForLease()) continue;
      if (!partition->is_writable()) return Refuse(partition->id());
      failed_id_ = partition->id();
      return partition->MakeUnavailableError(errors::kRetryable);
    }
  }

  Status PinPresentState() {
    TL_RETURN_IF_ERROR(WaitForTargets(call_->targets));
    const Timestamp timestamp = call_->read_timestamp;
    const bool can_share = call_->targets.size() == 1 && timestamp == 0 && !waits_for_outcomes_;
    snapshot_ = can_share ? executor_.FindSharedSnapshot(call_->targets[0].partition) : nullptr;
    if (snapshot_ != nullptr) return OkStatus();
    snapshot_ = std::make_shared<Snapshot>(*shard_.store);
    for (const Call::Target& target : call_->targets) {
      const auto& partition = shard_.FindServingPartition(target.partition);
      if (timestamp != 0 && timestamp < partition->versions().history_start()) {
        return MakeRetryError(access::RetryReason::kSnapshotConflict,
                              "partition {} has changed during the statement", partition->id());
      }
      timestamp == 0 ? snapshot_->Pin(partition) : snapshot_->Pin(partition, timestamp);
    }
    if (timestamp != 0) {
      snapshot_->Seal(shard_.MakeVisibility(Visibility::Kind::kTimestamp, timestamp));
      return OkStatus();
    }
    if (waits_for_outcomes_) executor_.WaitForPreparedTransactions(*snapshot_);
    snapshot_->Seal(shard_.MakeVisibility(Visibility::Kind::kSnapshot,
                                          ChoosePresentTimestamp(*snapshot_, shard_.clock)),
                    /*is_partial=*/true);
    if (can_share) executor_.ShareSnapshot(snapshot_);
    return OkStatus();
  }

  // Fails with RetryReason::kSnapshotConflict if a target may have commits outside the snapshot's
  // generation, and with RetryReason::kPartitionUnavailable if only its history is missing here.
  Status PinPastState() {
    const auto has_moved = [&](const Call::Target& target) {
      return std::ranges::binary_search(call_->moved_partitions, target.partition.id);
    };
    List<Call::Target> served_targets;
    std::ranges::remove_copy_if(call_->targets, std::back_inserter(served_targets), has_moved);
    TL_RETURN_IF_ERROR(WaitForTargets(served_targets));
    const Timestamp timestamp = call_->snapshot_time.timestamp;
    auto snapshot = std::make_shared<Snapshot>();
    for (const Call::Target& target : call_->targets) {
      const PartitionId id = target.partition.id;
      const auto& partition = shard_.FindServingPartition(target.partition);
      const bool is_valid =
          has_moved(target) || partition->clock_intervals().Contains(call_->snapshot_time);
      if (is_valid &&
          (has_moved(target) ? shard_.history.PinMovedState(id, timestamp, *snapshot)
                             : shard_.history.PinState(partition, timestamp, *snapshot))) {
        continue;
      }
      failed_id_ = id;
      return MakeRetryError(is_valid ? access::RetryReason::kPartitionUnavailable
                                     : access::RetryReason::kSnapshotConflict,
                            "partition {} lacks the state at timestamp {}", id, timestamp);
    }
    snapshot->Seal(shard_.MakeVisibility(Visibility::Kind::kSnapshot, timestamp));
    snapshot_ = std::move(snapshot);
    return OkStatus();
  }

  Status FindSealedSnapshot() {
    auto& snapshots = FindPeer()->snapshots;
    const auto entry = snapshots.find(call_->snapshot_id);
    if (entry == snapshots.end() || !entry->second->is_sealed()) {
      return Refuse(call_->targets[0].partition.id);
    }
    snapshot_ = entry->second;
    if (call_->releases_snapshot) snapshots.erase(entry);
    return OkStatus();
  }

  // The lease was checked at the pin. From then on the ceiling protects the snapshot, even after
  // the partition has moved.
  Status OpenPartitions() {
    TL_RETURN_IF_ERROR(CollectOwnWrites());
    // All before the first wait, so that one sync commits them.
    for (const auto& [id, pinned] : snapshot_->partitions()) {
      if (call_->read_timestamp != 0 ||
          snapshot_->timestamp() > pinned.partition->limits().committed_ceiling()) {
        pinned.partition->RaiseCeiling(snapshot_->timestamp());
      }
    }
    for (const Call::Target& target : call_->targets) {
      const auto pinned = snapshot_->partitions().find(target.partition.id);
      if (pinned == snapshot_->partitions().end() ||
          !pinned->second.partition->WaitForCeiling(snapshot_->timestamp())) {
        return Refuse(target.partition.id);
      }
      TL_RETURN_IF_ERROR(CheckSnapshotSchemaBarriers(pinned->second, *program_));
      if (call_->has_newer_catalog) {
        TL_RETURN_IF_ERROR(CheckSchemaAge(pinned->second, *program_));
      }
      ++pinned->second.partition->request_count;
    }
    return OkStatus();
  }

  Status CollectOwnWrites() {
    const Peer* peer = FindPeer();
    if (peer == nullptr || is_cancelled()) return MakeCancelledError();
    own_writes_.clear();
    const auto named = peer->snapshots.find(call_->snapshot_id);
    const auto& forwarded_writes =
        (named != peer->snapshots.end() ? named->second : snapshot_)->forwarded_writes;
    for (const Call::Target& target : call_->targets) {
      const auto moved = forwarded_writes.find(target.partition.id);
      if (moved != forwarded_writes.end() && moved->second.transaction == call_->transaction) {
        own_writes_.push_back(moved->second.writes);
        continue;
      }
      TL_ASSIGN_OR_RETURN(own_writes_.emplace_back(), FindOwnWrites(shard_, *peer, *call_, target));
    }
    return OkStatus();
  }

  // On any thread.
  Status RunProgram(ReadContext& run, ReadMode mode) {
    for (size_t i = 0; i < call_->targets.size(); ++i) {
      run.AddView(
          snapshot_->CreateView(call_->targets[i].partition.id, mode, own_writes_[i].get(), &run));
    }
    run.set_clock(shard_.environment.clock);
    Status status = (*program_->code)->Run(run);
    step_count_ = run.step_count();
    damaged_target_ = run.FindDamagedTarget();
    return status;
  }

  Status FinishRun(Status status) {
    // A run that has exceeded a budget was counted then, so that the rest of a burst skips the
    // loop.
    const bool is_long = step_count_ > shard_.options.max_inline_step_count;
    if (status.ok() && (!is_long || program_->long_run_count == 0))
      NoteRunLength(*program_, is_long);
    if (!damaged_target_) return status;
    const PartitionId id = call_->targets[*damaged_target_].partition.id;
    return snapshot_->partitions().at(id).partition->ReportReadError(std::move(status));
  }

  // Runs on `*thread`, the shard's loop or a worker. Returns nothing if another thread must take
  // over, and sets `*thread`.
  std::optional<Status> RunBounded(Thread* thread) {
    const bool uses_worker = *thread == Thread::kWorker;
    while (!is_cancelled()) {
      BoundedRun run(&*call_, &output_,
                     uses_worker ? kMaxWorkerStepCount : shard_.options.max_inline_step_count);
      Status status;
      if (uses_worker) {
        const DiskWait wait(shard_.call_queue, call_->flow);
        io::RunOnWorker(*shard_.environment.workers,
                        [&] { status = RunProgram(run, ReadMode::kBlocking); });
      } else {
        const auto missing_block = shard_.store->RunNonBlockingRead(
            [&] { status = RunProgram(run, ReadMode::kCacheOnly); });
        if (HasErrorCode(status, errors::kCacheMiss) && WaitForBlock(missing_block)) continue;
      }
      if (run.has_exceeded_budget()) {
        NoteRunLength(*program_, /*is_long=*/true);
        *thread = Thread::kScanLoop;
        return std::nullopt;
      } else if (WriteSet* blocker = run.blocker()) {
        if (executor_.fibers_.size() > shard_.options.max_fiber_count / 8 && !is_cancelled()) {
          Suspend(blocker, *thread);
          return OkStatus();
        }
        const io::PhaseScope phase(Phase::kLockWait);
        blocker->AddWaiter([event = event_] { event->Notify(); });
        if (!WaitUntil(shard_.environment.loop, *event_, kOutcomeTimeout,
                       [&] { return blocker->IsFinal() || is_cancelled(); })) {
          return MakeUndecidedRowError();
        }
      } else if (!uses_worker && HasErrorCode(status, errors::kCacheMiss)) {
        *thread = executor_.ChooseBlockingThread(*program_);
        return std::nullopt;
      } else {
        return FinishRun(std::move(status));
      }
    }
    return MakeCancelledError();
  }

  Status RunOnScanLoop() {
    if (is_cancelled()) return MakeCancelledError();
    ScanLoop& scans = *std::ranges::min_element(executor_.scan_loops_, {}, &ScanLoop::scan_count);
    for (int poll_count = 0; scans.scan_count - scans.stream_count >= kMaxScansPerLoop;
         ++poll_count) {
      if (poll_count == kMaxScanSlotPollCount) {
        executor_.shard_->refusals.AddRefusals(RefusalCause::kScans);
        return MakeOverloadError("the leaf of partition {} has too many scans",
                                 call_->targets[0].partition.id);
      }
      const io::PhaseScope phase(Phase::kLeafQueue);
      io::SleepFiber(kScanSlotPollPeriod);
      if (is_cancelled()) return MakeCancelledError();
    }
    ++scans.scan_count;
    signals_ = std::make_shared<ScanSignals>();
    signals_->scan_loop = scans.loop;
    signals_->may_stream = scans.stream_count < kMaxStreamsPerLoop;
    signals_->window_size = std::clamp<size_t>(kSharedWindowSize / scans.scan_count, kMinWindowSize,
                                               std::max(call_->chunk_window, 1U) * kChunkUnit);
    signals_->chunk_credit = signals_->GetFullCredit();
    scans.loop->Post([this, &scans] { scans.fibers->Start([this, &scans] { Stream(scans); }); });
    while (!scan_result_) event_->Wait();
    --scans.scan_count;
    if (has_sent_chunk_) --scans.stream_count;
    return FinishRun(*std::move(scan_result_));
  }

  // On the scan loop. Its tasks reach the shard's loop in order, and the last one ends the read.
  void Stream(ScanLoop& scans) {
    io::EventLoop* shard_loop = shard_.environment.loop;
    const io::WorkClass long_class = (*program_->code)->IsPartOfStatement()
                                         ? io::WorkClass::kLongQuery
                                         : io::WorkClass::kBackground;
    StreamingRun run(
        &*call_, &output_, shard_.environment, long_class, shard_.options.scan_parallelism,
        signals_, [&](std::string chunk, size_t split_size) {
          shard_loop->Post([this, &scans, split_size, chunk = std::move(chunk)] {
            scan_loop_use_.reset();
            if (!std::exchange(has_sent_chunk_, true)) ++scans.stream_count;
            SendChunk({.has_more_chunks = true, .chunk = chunk, .split_chunk_size = split_size});
          });
        });
    shard_loop->Post([this, status = RunProgram(run, ReadMode::kBlocking)] {
      scan_result_ = status;
      event_->Notify();
    });
  }

  ReadExecutor& executor_;
  ShardState& shard_;
  const OwnedMessage<Read> call_;
  const CachedProgramPointer program_;
  // Shared with the waiter lists of write sets, which can outlive the read.
  const std::shared_ptr<io::FiberEvent> event_ = std::make_shared<io::FiberEvent>();
  std::shared_ptr<Snapshot> snapshot_;
  // The timestamp of the present state is chosen after the prepared transactions have ended.
  bool waits_for_outcomes_ = false;
  List<std::shared_ptr<const WriteBuffer>> own_writes_;  // By target.
  std::string output_;
  // The target that has failed the read: its log is stalled, or it lacks the clock snapshot.
  std::optional<PartitionId> failed_id_;
  PartitionId refused_id_ = 0;
  int block_wait_count_ = 0;
  size_t step_count_ = 0;  // Of the latest run.
  std::optional<size_t> damaged_target_;
  std::shared_ptr<ScanSignals> signals_;
  bool has_sent_chunk_ = false;
  std::optional<CallQueue::ResourceUse> scan_loop_use_;  // Until the first chunk.
  std::optional<Status> scan_result_;
  struct Suspension {
    WriteSet* blocker = nullptr;  // `snapshot_` keeps it.
    Thread thread = Thread::kShardLoop;
    std::list<std::shared_ptr<ReadOperation>>::iterator position;
  } suspension_;
  io::Timer resume_timer_{shard_.environment.loop};  // Pending while the read is suspended.
};

ReadExecutor::ReadExecutor(ShardState* shard) : shard_(shard), fibers_(shard->environment.loop) {
  for (const io::Environment& environment : shard->scan_environments) {
    scan_loops_.push_back({environment.loop, std::make_unique<io::FiberGroup>(environment.loop)});
  }
}

void ReadExecutor::HandleRead(Peer& peer, const Read& call, const CachedProgramPointer& program) {
  shard_->arrival.execution_start_time = shard_->environment.clock->GetMonotonicTime();
  if (const Timestamp timestamp = GetRequestedTimestamp(call); timestamp != 0) {
    shard_->clock.ObserveTimestamp(timestamp);
    shard_->clock.CreateTimestamp();
  }
  std::optional<Thread> thread =
      IsExpectedToBeLong(*program) ? Thread::kScanLoop : Thread::kShardLoop;
  std::optional<storage::MissingBlock> missing_block;
  if (thread == Thread::kShardLoop && (call.snapshot_id == 0 || call.has_clock_snapshot())) {
    thread = TryInlineRead(peer, call, *program, &missing_block);
  }
  if (!thread) return;
  if (Status status = CheckFiberLimit(call); !status.ok()) {
    return shard_->SendStatus(peer, call.request_id, std::move(status));
  }
  fibers_.Start([&] {
    io::SetFiberWorkClass(io::WorkClass::kTransaction);
    std::make_shared<ReadOperation>(this, peer, call, program)
        ->Execute(*thread, std::move(missing_block));
  });
}

Status ReadExecutor::CheckFiberLimit(const Read& call) const {
  if (fibers_.size() < shard_->options.max_fiber_count / 4) return OkStatus();
  shard_->refusals.AddRefusals(RefusalCause::kWaitingReads);
  return MakeOverloadError("the leaf of partition {} has too many waiting reads",
                           call.targets[0].partition.id);
}

std::shared_ptr<Snapshot> ReadExecutor::FindSharedSnapshot(PartitionEpoch target) const {
  const auto entry = shared_snapshots_.find(target.id);
  if (entry == shared_snapshots_.end()) return nullptr;
  const auto& partition = entry->second->partitions().at(target.id).partition;
  return partition == shard_->FindServingPartition(target) ? entry->second : nullptr;
}

void ReadExecutor::ShareSnapshot(const std::shared_ptr<Snapshot>& snapshot) {
  if (shared_snapshots_.empty()) {
    shard_->environment.loop->DeferFlush([this] { shared_snapshots_.clear(); });
  }
  shared_snapshots_[snapshot->partitions().begin()->first] = snapshot;
}

ReadExecutor::Thread ReadExecutor::ChooseBlockingThread(const CachedProgram& program) const {
  const bool has_large_rows = std::ranges::any_of(program.tables, [&](const auto& table) {
    return shard_->large_row_tables.contains(table.table_id);
  });
  return program.kind == Program::Kind::kScan || has_large_rows ? Thread::kScanLoop
                                                                : Thread::kWorker;
}

std::optional<ReadExecutor::Thread> ReadExecutor::TryInlineRead(
    Peer& peer, const Read& call, const CachedProgram& program,
    std::optional<storage::MissingBlock>* missing_block) {
  BoundedRun run(&call, &inline_output_, shard_->options.max_inline_step_count);
  run.set_clock(shard_->environment.clock);
  absl::InlinedVector<Partition*, 16> partitions;
  // The present state is read at the earliest timestamp that includes all known commits, which
  // leaves out nearly all records in flight.
  const Timestamp requested_timestamp = GetRequestedTimestamp(call);
  Timestamp timestamp = requested_timestamp;
  for (const Call::Target& target : call.targets) {
    Partition* partition = shard_->FindServingPartition(target.partition).get();
    if (partition == nullptr || !partition->schema_versions().CheckTables(program.tables).ok())
      return Thread::kShardLoop;
    if (requested_timestamp == 0) {
      timestamp = std::max(timestamp, partition->versions().max_commit_timestamp());
    } else {
      partition->RaiseCeiling(timestamp);
    }
    partitions.push_back(partition);
  }
  if (partitions.size() > 1 && timestamp > shard_->clock.latest()) return Thread::kShardLoop;
  for (size_t i = 0; i < partitions.size(); ++i) {
    const Partition& partition = *partitions[i];
    const auto own_writes = FindOwnWrites(*shard_, peer, call, call.targets[i]);
    const bool has_state = call.has_clock_snapshot()
                               ? HasSnapshotState(*shard_, *partitions[i], call)
                               : timestamp >= partition.versions().max_applied_timestamp();
    if (!own_writes.ok() || !has_state || timestamp > partition.limits().committed_ceiling()) {
      return Thread::kShardLoop;
    }
    run.AddView({{partition.id(), shard_->store, ReadMode::kCacheOnly,
                  &partition.versions().overlay(), own_writes->get()},
                 shard_->MakeVisibility(call.has_clock_snapshot() ? Visibility::Kind::kSnapshot
                                                                  : Visibility::Kind::kTimestamp,
                                        timestamp),
                 &run});
  }
  Reply reply{call.request_id};
  auto block = shard_->store->RunNonBlockingRead([&] { reply.status = (*program.code)->Run(run); });
  if (!reply.status.ok()) {
    if (HasErrorCode(reply.status, errors::kCacheMiss)) {
      *missing_block = std::move(block);
      return ChooseBlockingThread(program);
    }
    if (run.FindDamagedTarget()) return Thread::kShardLoop;
  }
  if (run.has_exceeded_budget()) {
    NoteRunLength(program, /*is_long=*/true);
    if (run.step_count() > kMaxOvershootFactor * shard_->options.max_inline_step_count)
      program.long_run_count = kMaxLongRunCount;
    return Thread::kScanLoop;
  }
  if (run.blocker() != nullptr) return Thread::kShardLoop;
  for (Partition* partition : partitions) {
    if (!partition->pipeline().HasLease()) return Thread::kShardLoop;
  }
  reply.read_positions.reserve(partitions.size());
  for (Partition* partition : partitions) {
    ++partition->request_count;
    reply.read_positions.push_back(partition->DescribePosition());
  }
  if (reply.status.ok()) reply.chunk = inline_output_;
  NoteRunLength(program, /*is_long=*/false);
  shard_->SendReply(peer, reply);
  return std::nullopt;
}

void ReadExecutor::HandlePinSnapshot(Peer& peer, const PinSnapshot& request) {
  fibers_.Start([&] { PinPartitions(peer, request); });
}

void ReadExecutor::PinPartitions(Peer& peer, const PinSnapshot& borrowed_request) {
  const PinSnapshot request = borrowed_request;  // NOLINT(performance-unnecessary-copy-*)
  const Operation operation(shard_, peer, request.request_id);
  const io::PhaseTimerScope timer_scope(&operation.timer);
  for (const PartitionEpoch target : request.partitions) {
    if (std::shared_ptr<Partition> partition = shard_->FindServingPartition(target)) {
      shard_->WaitForClock(*partition);
      partition->pipeline().WaitForLease();
    }
  }
  if (operation.is_cancelled()) return;
  const auto snapshot = std::make_shared<Snapshot>(*shard_->store);
  const Timestamp timestamp = shard_->clock.CreateTimestamp();
  Reply reply;
  for (const PartitionEpoch target : request.partitions) {
    const auto& partition = shard_->FindServingPartition(target);
    if (partition == nullptr || !partition->drain().accepts_pins ||
        !partition->pipeline().HasLease() || !shard_->HasClockReached(*partition)) {
      continue;
    }
    snapshot->Pin(partition);
    partition->RaiseCeiling(timestamp);
    reply.partitions.push_back({target.id});
  }
  peer.snapshots[request.snapshot_id] = snapshot;
  if (reply.partitions.size() < request.partitions.size()) {
    peer.channel.DeferMessage(Ping{true, shard_->control->GetMap()->version()});
  }
  if (!request.missing_partitions.empty()) {
    CollectCoordinatorClocks(*snapshot, request.missing_partitions);
  }
  if (request.is_partial) WaitForPreparedTransactions(*snapshot);
  operation.SendReply(reply);
}

// A coordinator's clock is at or above the timestamps of the commits that it has decided. It
// reaches the snapshot's timestamp through this shard's clock, so a commit above that was decided
// after the pin. The anchor decides only after it has counted the vote here.
void ReadExecutor::CollectCoordinatorClocks(Snapshot& snapshot,
                                            std::span<const PartitionId> missing) {
  std::set<uint64_t> coordinator_ids;
  std::set<TransactionId> counted_ids;
  for (const auto& [id, pinned] : snapshot.partitions()) {
    for (const WriteSet* write_set : pinned.uncertain_sets) {
      const BranchPointer branch = shard_->branches.FindBranch(write_set->transaction, id);
      if (branch == nullptr || branch->vote == Vote::kCounted) {
        counted_ids.insert(write_set->transaction);
      } else if (MayHaveMissingParticipant(*write_set, missing)) {
        coordinator_ids.insert(write_set->transaction.coordinator_id);
      }
    }
  }
  if (coordinator_ids.empty()) return;
  const Timestamp query = shard_->clock.CreateTimestamp();
  std::vector<PeerId> peer_ids;
  for (const auto& [id, peer] : shard_->peers) {
    if (!coordinator_ids.contains(peer->coordinator_id) || peer->is_clock_overdue) continue;
    peer->last_clock_query = query;
    peer->channel.Send(
        Ping{.map_version = shard_->control->GetMap()->version(), .clock_query = query});
    peer_ids.push_back(id);
  }
  std::set<uint64_t> answered_ids;
  Duration elapsed{};
  for (const PeerId id : peer_ids) {
    while (Peer* peer = shard_->FindPeer(id)) {
      if (peer->answered_clock_query >= query) {
        answered_ids.insert(peer->coordinator_id);
        break;
      }
      peer->is_clock_overdue |= elapsed >= kClockQueryTimeout;
      if (peer->is_clock_overdue) break;
      io::SleepFiber(kClockPollPeriod);
      elapsed += kClockPollPeriod;
    }
  }
  if (snapshot.is_sealed()) return;
  snapshot.RemoveUncertainSets([&](const WriteSet& write_set) {
    return answered_ids.contains(write_set.transaction.coordinator_id) &&
           !counted_ids.contains(write_set.transaction);
  });
}

// Their commit timestamps then count towards the snapshot's.
void ReadExecutor::WaitForPreparedTransactions(const Snapshot& snapshot) {
  std::vector<WriteSet*> write_sets;
  for (const auto& [id, pinned] : snapshot.partitions()) {
    std::ranges::copy_if(pinned.uncertain_sets, std::back_inserter(write_sets),
                         [](const WriteSet* write_set) { return !write_set->has_timed_out; });
  }
  if (write_sets.empty()) return;
  const auto event = std::make_shared<io::FiberEvent>();
  for (WriteSet* write_set : write_sets) write_set->AddWaiter([event] { event->Notify(); });
  const io::PhaseScope phase(Phase::kLockWait);
  WaitUntil(shard_->environment.loop, *event, kPinOutcomeTimeout, [&] {
    while (!write_sets.empty() && write_sets.back()->IsFinal()) write_sets.pop_back();
    return write_sets.empty();
  });
  for (WriteSet* write_set : write_sets) write_set->has_timed_out = true;
}

void ReadExecutor::HandleSealSnapshot(Peer& peer, const SealSnapshot& request) {
  const auto entry = peer.snapshots.find(request.snapshot_id);
  if (entry == peer.snapshots.end() || entry->second->is_sealed()) return;
  if (entry->second->HasRowsAfter(request.timestamp)) [[unlikely]] {
    return shard_->transport->CloseLink(peer.channel.endpoint());
  }
  shard_->clock.ObserveTimestamp(request.timestamp);
  if (!request.missing_partitions.empty()) {
    entry->second->RemoveUncertainSets([&](const WriteSet& write_set) {
      return !MayHaveMissingParticipant(write_set, request.missing_partitions);
    });
  }
  entry->second->Seal(shard_->MakeVisibility(Visibility::Kind::kSnapshot, request.timestamp),
                      request.is_partial);
  for (const auto& [id, pinned] : entry->second->partitions()) {
    pinned.partition->RaiseCeiling(request.timestamp);
  }
}

}  // namespace twinleaf::transaction

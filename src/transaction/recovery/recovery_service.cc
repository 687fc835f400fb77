#include "transaction/recovery/recovery_service.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "storage/write_batch.h"
#include "transaction/participant/spill/spilled_runs.h"

namespace twinleaf::transaction::recovery {
namespace {

bool IsUndecided(const BranchPointer& branch) {
  return branch != nullptr && branch->is_prepared() && !branch->is_decided();
}

Transaction DescribeBranch(const Branch& branch) {
  Transaction transaction;
  *transaction.mutable_id() = EncodeId(branch.id);
  transaction.set_state(branch.vote == Vote::kWithdrawn ? Transaction::ABORTED
                                                        : Transaction::PREPARED);
  transaction.set_timestamp(branch.prepare_timestamp);
  transaction.mutable_participant_ids()->Add(branch.participants.partitions.begin(),
                                             branch.participants.partitions.end());
  transaction.set_is_frozen(branch.is_frozen);
  transaction.set_is_staged(branch.is_staged);
  return transaction;
}

Timestamp GetStoredTimestamp(const Partition& partition, MetadataKind kind) {
  return FindMetadata<Timestamp>(partition.metadata(), MetadataKey(kind)).value_or(0);
}

PartitionState GetStoredState(const Partition& partition) {
  PartitionState state;
  const MetadataKey key(MetadataKind::kForcedRecovery);
  if (const auto bytes = FindMetadata<std::string_view>(partition.metadata(), key)) {
    state.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()));
  }
  return state;
}

// Returns the mutations that keep the present barriers. Schema jobs go on raising barriers in a
// forced partition, so later ones do not show which of a job's rows the partition has.
std::string EncodeBarriersAtLoss(const Partition& partition) {
  std::string metadata;
  VisitMetadata<TableId, uint64_t>(
      partition.metadata(), MetadataKind::kSchemaVersionBarrier, [&](TableId id, uint64_t version) {
        PutMetadata(MetadataKey(MetadataKind::kBarrierAtLoss, id), version, &metadata);
      });
  return metadata;
}

}  // namespace

RecoveryService::RecoveryService(ShardState* shard, BranchFinalizer* finalizer,
                                 OutcomeResponder* responder)
    : shard_(shard),
      finalizer_(finalizer),
      responder_(responder),
      fibers_(shard->environment.loop) {
  shard->transport->SetHandler(rpc::Service::kRecovery, [this](const rpc::Message& message) {
    Request request;
    if (!rpc::ParseProtobuf(message, request) || !io::CanStartFibers(1)) return;
    fibers_.Start([this, sender = message.sender, request = std::move(request)] {
      Reply reply;
      if (!ExecuteRequest(request, reply)) {
        reply.Clear();
        reply.set_has_failed(true);
      }
      reply.set_request_id(request.id());
      reply.set_clock(shard_->clock.CreateTimestamp());
      shard_->transport->SendProtobuf(sender, rpc::Service::kRecovery, reply);
    });
  });
}

void RecoveryService::HandlePrimaryStarted(Partition& partition) {
  const PartitionState state = GetStoredState(partition);
  for (const Id& id : state.frozen_ids()) {
    const BranchPointer branch = shard_->branches.FindBranch(DecodeId(id), partition.id());
    if (IsUndecided(branch)) branch->is_frozen = true;
  }
  LostInterval& interval = intervals_[partition.id()] = state.interval();
  const topology::ClusterMap& map = *shard_->control->GetMap();
  const topology::Partition& placement = partition.id() < map.partition_count()
                                             ? map.GetPartition(partition.id())
                                             : topology::Partition::default_instance();
  if (placement.unrepaired_epoch() != 0 && interval.loss_epoch() < placement.loss_epoch()) {
    // The barriers of a log that an earlier FORCE has left unrepaired prove nothing.
    std::string metadata =
        interval.loss_epoch() < placement.unrepaired_epoch() ? EncodeBarriersAtLoss(partition) : "";
    // An earlier interval that the master has not recorded becomes a part of this one.
    if (interval.loss_epoch() == 0 || interval.end_timestamp() != 0) {
      interval.Clear();
      interval.set_partition_id(partition.id());
      interval.set_begin_timestamp(GetStoredTimestamp(partition, MetadataKind::kClosed));
    }
    if (placement.has_lost_diverged_copy()) interval.clear_begin_timestamp();
    interval.set_loss_epoch(placement.loss_epoch());
    interval.set_max_surviving_timestamp(partition.limits().inherited_ceiling());
    for (const BranchPointer& branch : shard_->branches.ListPartition(partition)) {
      branch->is_frozen = IsUndecided(branch);
    }
    LogState(partition, 0, std::move(metadata));
  }
  UpdateWithheldTimestamp(partition);
}

bool RecoveryService::ExecuteRequest(const Request& request, Reply& reply) {
  if (request.kind() == Request::START_LOG_SCAN || request.kind() == Request::CONTINUE_LOG_SCAN) {
    return ScanLog(request, reply);
  }
  std::vector<std::pair<std::shared_ptr<Partition>, Lsn>> last_records;
  for (const PartitionEntry& input : request.partitions()) {
    const std::shared_ptr<Partition> partition = shard_->FindPartition(input.id());
    PartitionEntry& output = *reply.add_partitions();
    output.set_id(input.id());
    if (partition == nullptr || !partition->AcceptsEpoch(input.epoch()) ||
        input.epoch() > partition->epoch() ||
        !ExecuteOnPartition(request, input, *partition, output)) {
      return false;
    }
    last_records.emplace_back(partition, partition->pipeline().last_lsn());
  }
  return std::ranges::all_of(last_records, [](const auto& record) {
    return record.first->pipeline().WaitUntilCommittedUnderLease(record.second);
  });
}

bool RecoveryService::ScanLog(const Request& request, Reply& reply) {
  std::unique_ptr<OutcomeScan> scan = std::move(suspended_scan_);
  if (request.kind() == Request::START_LOG_SCAN) {
    if (!WaitForCommitRecords(request)) return false;
    scan = std::make_unique<OutcomeScan>(*shard_, request);
  }
  if (scan == nullptr || scan->id() != request.scan_id() || !scan->ReadPage(reply)) return false;
  if (reply.has_more_pages()) suspended_scan_ = std::move(scan);
  return true;
}

bool RecoveryService::WaitForCommitRecords(const Request& request) {
  constexpr Duration kTimeout = std::chrono::seconds(10);
  Timestamp end_timestamp = 0;
  for (const LostInterval& interval : request.filter().intervals()) {
    end_timestamp = std::max(end_timestamp, interval.end_timestamp());
  }
  const auto lacks_record = [end_timestamp](const BranchPointer& branch) {
    return branch->is_prepared() && branch->is_decided() && !branch->has_ended() &&
           branch->prepare_timestamp <= end_timestamp;
  };
  const io::Clock& clock = *shard_->environment.clock;
  const MonotonicTime deadline = clock.GetMonotonicTime() + kTimeout;
  for (const PartitionEntry& entry : request.partitions()) {
    const std::shared_ptr<Partition> partition = shard_->FindPartition(entry.id());
    if (partition == nullptr || end_timestamp == 0) continue;
    while (std::ranges::any_of(shard_->branches.ListPartition(*partition), lacks_record)) {
      if (clock.GetMonotonicTime() > deadline) return false;
      io::SleepFiber(kTickPeriod);
    }
    if (!partition->pipeline().WaitUntilCommittedUnderLease(partition->pipeline().last_lsn())) {
      return false;
    }
  }
  return true;
}

void RecoveryService::AddBranchWrites(const Branch& branch, const Request& request,
                                      const Transaction& position, Transaction& answer) {
  if (request.key_prefixes().empty()) return;
  const std::shared_ptr<const WriteSet> write_set = branch.write_set;
  if (position.next_key().empty()) {
    // An increment has no row image before its commit.
    AddWrites(write_set->batch(), request, answer);
    const int row_count = answer.writes_size();
    AddWrites(write_set->increments, request, answer);
    for (int index = row_count; index < answer.writes_size(); ++index) {
      answer.mutable_writes(index)->clear_value();
    }
  }
  if (write_set->spilled_runs == nullptr) return;
  answer.set_first_write_index(position.first_write_index());
  // A master of release 0.4.0 sets no position, and lists only the first fragment.
  constexpr size_t kSingleFragmentSize = size_t{8} << 20;
  const size_t fragment_size = position.has_first_write_index()
                                   ? shard_->options.max_unstaged_size / 4
                                   : kSingleFragmentSize;
  io::RunOnWorker(*shard_->environment.workers, [&] {
    SpilledWriteReader reader(write_set->spilled_runs, fragment_size, position.next_key());
    // The decision must not depend on the rows of a damaged disk.
    const std::string batch = reader.ReadBatch().value_or("");
    AddWrites(batch, request, answer);
    std::string_view last_key;
    storage::VisitMutations(batch, [&](const storage::Mutation& write) { last_key = write.key; });
    if (!batch.empty()) answer.set_next_key(std::string(last_key) + '\0');
  });
}

bool RecoveryService::ExecuteOnPartition(const Request& request, const PartitionEntry& input,
                                         Partition& partition, PartitionEntry& output) {
  switch (request.kind()) {
    case Request::LIST_BRANCHES:
      // The reply's clock must also cover the commits of earlier primaries.
      shard_->WaitForClock(partition);
      *output.mutable_interval() = intervals_[partition.id()];
      output.set_barrier_at_loss(
          FindMetadata<uint64_t>(partition.metadata(),
                                 MetadataKey(MetadataKind::kBarrierAtLoss, input.table_id()))
              .value_or(0));
      for (const BranchPointer& branch : shard_->branches.ListPartition(partition)) {
        if (IsUndecided(branch)) *output.add_transactions() = DescribeBranch(*branch);
      }
      return true;
    case Request::STORE_INTERVALS:
      return StoreInterval(input.interval(), partition);
    case Request::FREEZE_BRANCHES:
      return FreezeBranches(request, input, partition, output);
    case Request::END_BRANCHES:
      return std::ranges::all_of(input.transactions(), [&](const Transaction& decision) {
        return EndBranch(decision, partition);
      });
    default:
      return false;
  }
}

bool RecoveryService::StoreInterval(const LostInterval& interval, Partition& partition) {
  LostInterval& stored = intervals_[partition.id()];
  const Timestamp end_timestamp = interval.end_timestamp();
  if (end_timestamp > kMaxTimestamp) return false;
  if (stored.is_resolved() || interval.loss_epoch() != stored.loss_epoch()) return true;
  const LostInterval previous = std::exchange(stored, interval);
  if (previous.has_max_surviving_timestamp()) {
    stored.set_max_surviving_timestamp(previous.max_surviving_timestamp());
  }
  // Later commits lie outside the interval, and earlier unknown ones have an unknown outcome.
  shard_->clock.ObserveTimestamp(end_timestamp);
  std::string metadata;
  PutMetadata(MetadataKey(MetadataKind::kExpiry),
              std::max(end_timestamp, GetStoredTimestamp(partition, MetadataKind::kExpiry)),
              &metadata);
  LogState(partition, end_timestamp, std::move(metadata));
  UpdateWithheldTimestamp(partition);
  return true;
}

bool RecoveryService::FreezeBranches(const Request& request, const PartitionEntry& input,
                                     Partition& partition, PartitionEntry& output) {
  // As a leadership barrier, the record makes later primaries refuse delayed prepares too.
  Timestamp max_start_timestamp = 0;
  for (const Transaction& transaction : input.transactions()) {
    max_start_timestamp = std::max(max_start_timestamp, transaction.id().start_timestamp());
  }
  if (max_start_timestamp > kMaxTimestamp) return false;
  bool is_complete = true;
  for (const Transaction& transaction : input.transactions()) {
    const TransactionId id = DecodeId(transaction.id());
    Transaction& answer = *output.add_transactions();
    if (const BranchPointer branch = shard_->branches.FindBranch(id, partition.id());
        IsUndecided(branch)) {
      branch->is_frozen = true;
      answer = DescribeBranch(*branch);
      AddBranchWrites(*branch, request, transaction, answer);
      if (!partition.is_writable()) return false;
      continue;
    }
    const ResolveReply outcome = QueryOutcome(partition, id);
    is_complete &= outcome.state != TransactionState::kUnavailable;
    *answer.mutable_id() = transaction.id();
    if (outcome.state == TransactionState::kCommitted) answer.set_state(Transaction::COMMITTED);
    answer.set_timestamp(outcome.timestamp);
  }
  LogState(partition, max_start_timestamp);
  return is_complete;
}

bool RecoveryService::EndBranch(const Transaction& decision, Partition& partition) {
  const BranchPointer branch = shard_->branches.FindBranch(DecodeId(decision.id()), partition.id());
  if (branch == nullptr) return true;
  if (decision.timestamp() > kMaxTimestamp || !branch->is_frozen || !partition.is_writable()) {
    return false;
  }
  if (LostInterval& interval = intervals_[partition.id()];
      interval.has_max_surviving_timestamp() &&
      decision.timestamp() > interval.max_surviving_timestamp()) {
    interval.set_max_surviving_timestamp(decision.timestamp());
    LogState(partition, 0);
  }
  branch->is_frozen = false;
  decision.state() == Transaction::COMMITTED
      ? finalizer_->CommitPrepared(branch, decision.timestamp())
      : finalizer_->AbortBranch(branch);
  // A large branch logs its final record later, and a successor must find it frozen until then.
  branch->is_frozen = true;
  while (branch->is_decided() && !branch->has_ended() && partition.is_writable()) {
    io::SleepFiber(kTickPeriod);
  }
  return branch->has_ended() && partition.is_writable();
}

ResolveReply RecoveryService::QueryOutcome(Partition& partition, TransactionId id) {
  partition.withheld_timestamp = 0;
  const ResolveReply reply = responder_->AnswerQuery(partition, {.transaction = id});
  UpdateWithheldTimestamp(partition);
  return reply;
}

void RecoveryService::UpdateWithheldTimestamp(Partition& partition) {
  const LostInterval& interval = intervals_[partition.id()];
  if (interval.loss_epoch() == 0 || interval.is_resolved()) {
    partition.withheld_timestamp = 0;
  } else {
    partition.withheld_timestamp =
        interval.end_timestamp() == 0 ? kMaxTimestamp : interval.end_timestamp();
  }
}

void RecoveryService::LogState(Partition& partition, Timestamp timestamp, std::string metadata) {
  PartitionState state;
  *state.mutable_interval() = intervals_[partition.id()];
  for (const BranchPointer& branch : shard_->branches.ListPartition(partition)) {
    if (branch->is_frozen) *state.add_frozen_ids() = EncodeId(branch->id);
  }
  PutMetadata(MetadataKey(MetadataKind::kForcedRecovery),
              std::string_view(state.SerializeAsString()), &metadata);
  partition.AppendRecord({.timestamp = timestamp, .internal_mutations = metadata},
                         Urgency::kImmediate);
}

}  // namespace twinleaf::transaction::recovery

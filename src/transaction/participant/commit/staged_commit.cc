#include "transaction/participant/commit/staged_commit.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/errors.h"
#include "base/node_memory.h"
#include "transaction/log/metadata.h"
#include "transaction/participant/commit/commit_space.h"
#include "transaction/participant/spill/branch_spiller.h"
#include "transaction/participant/spill/staged_runs.h"

namespace twinleaf::transaction {
namespace {

using storage::Mutation;
using namespace std::chrono_literals;

constexpr size_t kMaxLoadedImageCount = 256;
// The retries of a branch outlast a failover. Without another copy, the commit then continues.
constexpr Duration kReadRetryDelay = 100ms;
constexpr int kMaxReadRetryCount = 100;

// Applying a mutation costs about as much as this many bytes of its value.
constexpr size_t kMutationCost = 512;
constexpr Duration kBacklogPollPeriod = 10ms;

// Only another copy of the partition can continue.
void ReportUnreadableWrites(const ShardState& shard, Partition& partition, const Status& status) {
  partition.ReportReadError(status).IgnoreError();
  if (!HasErrorCode(status, errors::kCorruption)) shard.environment.runtime->Terminate(status);
}

// Both copies of a partition hold a large row several times while it is applied. So the branches of
// a transaction with such rows take turns, in the order of their partitions.
void WaitForPrecedingBranch(ShardState& shard, const Branch& branch) {
  const auto has_large_rows = [&](const access::TableVersion& table) {
    return shard.large_row_tables.contains(table.table_id);
  };
  if (std::ranges::none_of(branch.tables, has_large_rows)) return;
  const auto is_applying = [](const Branch& other) {
    return other.is_staged && other.state() == Branch::State::kEndPending &&
           other.partition->is_writable() && !other.partition->pipeline().IsStalled();
  };
  // The other branches get their outcome in the same turn.
  io::YieldFiber();
  BranchPointer preceding;
  for (const BranchPointer& other : shard.branches.ListTransaction(branch.id)) {
    if (other->partition->id() < branch.partition->id() && is_applying(*other)) preceding = other;
  }
  while (preceding != nullptr && is_applying(*preceding) && branch.partition->is_writable())
    io::SleepFiber(kBacklogPollPeriod);
}

}  // namespace

Status StagedCommitter::StageBranch(Branch& branch) {
  // A fence that starts a change log from now on waits for the branch.
  branch.is_staged = true;
  if (branch.spilled_runs != nullptr) return branch.partition->ReportReadError(StageRuns(branch));
  return StageBatch(branch);
}

Status StagedCommitter::StageRuns(Branch& branch) {
  const PartitionId partition_id = branch.partition->id();
  TL_RETURN_IF_ERROR(CompleteRuns(branch));
  uint64_t byte_count = 0;
  for (const SpilledRun& run : branch.spilled_runs->GetRuns(RunKind::kWrites))
    byte_count += run.byte_count;
  if (branch.is_decided()) return MakeLostBranchError(partition_id);
  ClaimCommitSpace(shard_, branch, byte_count);

  RunStager stager(branch.spilled_runs, branch.id, shard_.options.staged_part_size);
  StagedValue staged{.has_runs = true};
  while (!stager.is_complete()) {
    TL_RETURN_IF_ERROR(CheckCommitSpace(shard_, branch));
    std::string record;
    Status status;
    io::RunOnWorker(*shard_.environment.compute_workers,
                    [&] { status = stager.EncodePart(&record); });
    TL_RETURN_IF_ERROR(status);
    if (branch.is_decided()) return MakeLostBranchError(partition_id);
    branch.staged_part_count = ++staged.part_count;
    if (stager.is_complete()) staged.run_bounds = stager.ListBounds();
    PutMetadata(MetadataKey(MetadataKind::kStaged, branch.id), staged, &record);
    if (!AppendStagedPart(branch, staged.part_count - 1, record))
      return MakeLostBranchError(partition_id);
  }
  branch.writes = nullptr;
  branch.staged_set = std::make_shared<WriteSet>(branch.id, "");
  branch.staged_set->spilled_runs = branch.spilled_runs =
      OpenStagedRuns(*shard_.store, partition_id, branch.id, staged);
  return OkStatus();
}

Status StagedCommitter::CompleteRuns(Branch& branch) {
  const ChangeLogs change_logs = branch.partition->schema_versions().change_logs();
  TL_RETURN_IF_ERROR(SpillBranch(shard_, branch));
  if (change_logs.empty()) return OkStatus();
  for (SpilledWriteReader reader(branch.spilled_runs, shard_.options.staged_part_size);;) {
    StatusOr<std::string> batch;
    io::RunOnWorker(*shard_.environment.compute_workers, [&] { batch = reader.ReadBatch(); });
    TL_RETURN_IF_ERROR(batch.status());
    if (branch.is_decided()) return MakeLostBranchError(branch.partition->id());
    if (batch->empty()) return SpillBranch(shard_, branch);
    storage::VisitMutations(change_logs.EncodeEntries(*batch), [&](const Mutation& entry) {
      branch.Write(entry.key, entry.value, /*call_number=*/0);
      shard_.branches.AddMemory(branch, entry.key.size());
    });
    if (ShouldSpillBranch(shard_, branch, 0)) TL_RETURN_IF_ERROR(SpillBranch(shard_, branch));
  }
}

bool StagedCommitter::AppendStagedPart(Branch& branch, uint64_t part_index,
                                       std::string_view mutations) {
  return AppendPart(branch, {.type = RecordType::kStagedPart,
                             .transaction = branch.id,
                             .part_index = part_index,
                             .internal_mutations = mutations}) &&
         !branch.is_decided() && !branch.partition->pipeline().IsStalled();
}

Status StagedCommitter::StageBatch(Branch& branch) {
  const PartitionId partition_id = branch.partition->id();
  branch.DiscardUndoLog(shard_.long_work);
  MemoryReservation copy_memory;
  copy_memory.ForceResize(branch.size);
  std::shared_ptr<WriteSet> write_set;
  io::RunOnWorker(
      *shard_.environment.compute_workers,
      [&, writes = std::move(branch.writes), increments = branch.escrow.EncodeIncrements(),
       change_logs = branch.partition->schema_versions().change_logs()]() mutable {
        write_set = EncodeWriteSet(branch.id, writes.get(), std::move(increments), change_logs,
                                   shard_.field_codec);
        writes = nullptr;
        write_set->BuildIndex();
      });
  copy_memory.ForceResize(0);
  if (branch.is_decided()) return MakeLostBranchError(partition_id);

  const size_t part_size = shard_.options.staged_part_size;
  const std::string_view batch = write_set->batch();
  branch.staged_set = write_set;
  branch.staged_part_count = batch.size() / part_size + 1;
  std::string record;
  PutMetadata(MetadataKey(MetadataKind::kStaged, branch.id), StagedValue{branch.staged_part_count},
              &record);
  for (uint64_t i = 0; i < branch.staged_part_count; ++i, record.clear()) {
    TL_RETURN_IF_ERROR(CheckCommitSpace(shard_, branch));
    AppendMutation(Mutation{Mutation::Kind::kPut, MakeStagedPartKey(branch.id, i),
                            batch.substr(i * part_size, part_size)},
                   &record);
    if (!AppendStagedPart(branch, i, record)) return MakeLostBranchError(partition_id);
  }
  return OkStatus();
}

bool StagedCommitter::ApplyWrites(Branch& branch) {
  branch.partition->versions().StartApplying(*branch.write_set);
  WaitForPrecedingBranch(shard_, branch);
  if (!branch.partition->is_writable()) return false;
  PendingPart part;
  if (branch.spilled_runs != nullptr && !ApplyRuns(branch, part)) return false;
  std::vector<Mutation> mutations;
  for (const auto& [key, value] : branch.write_set->index()) {
    mutations.push_back(
        {value ? Mutation::Kind::kPut : Mutation::Kind::kDelete, key, value.value_or("")});
    if (mutations.size() < kMaxLoadedImageCount) continue;
    if (!ApplyMutations(branch, std::exchange(mutations, {}), part)) return false;
  }
  return ApplyMutations(branch, mutations, part) && FlushPart(branch, part);
}

bool StagedCommitter::ApplyRuns(Branch& branch, PendingPart& part) {
  Partition& partition = *branch.partition;
  for (SpilledWriteReader reader(branch.spilled_runs, shard_.options.staged_part_size / 4);;) {
    StatusOr<std::string> batch;
    io::RunOnWorker(*shard_.environment.workers, [&] { batch = reader.ReadBatch(); });
    if (!partition.is_writable()) return false;
    if (!batch.ok()) {
      ReportUnreadableWrites(shard_, partition, batch.status());
      return false;
    }
    if (batch->empty()) return true;
    std::vector<Mutation> mutations;
    storage::VisitMutations(*batch,
                            [&](const Mutation& mutation) { mutations.push_back(mutation); });
    if (!ApplyMutations(branch, mutations, part)) return false;
  }
}

bool StagedCommitter::ApplyMutations(Branch& branch, std::span<const Mutation> mutations,
                                     PendingPart& part) {
  while (!mutations.empty()) {
    size_t count = std::min(mutations.size(), kMaxLoadedImageCount);
    if (!branch.partition->is_writable()) return false;
    if (shard_.change_log.has_before_images()) {
      count =
          LoadBeforeImages(shard_, branch, mutations.first(count), shard_.options.staged_part_size);
    }
    for (const Mutation& mutation : mutations.first(count)) {
      if (!ApplyMutation(branch, mutation, part)) return false;
    }
    mutations = mutations.subspan(count);
  }
  return true;
}

bool StagedCommitter::ApplyMutation(Branch& branch, const Mutation& mutation, PendingPart& part) {
  const size_t part_size = shard_.options.staged_part_size;
  // ChangeDecoder relies on the order of the keys.
  const bool is_large = mutation.value.size() > part_size;
  if ((is_large && !FlushPart(branch, part)) || !branch.partition->is_writable()) return false;
  // After a read error, the other copy takes over and logs the rows with their images.
  while (shard_.change_log.NeedsBeforeImage(mutation.key) &&
         !AppendBeforeImage(*shard_.store, branch, mutation.key, shard_.field_codec,
                            &part.before_images) &&
         part.read_retry_count < kMaxReadRetryCount) {
    ++part.read_retry_count;
    io::SleepFiber(kReadRetryDelay);
    if (!branch.partition->is_writable()) return false;
  }
  if (is_large) return ApplyLargeValue(branch, mutation, std::exchange(part.before_images, {}));
  AppendMutation(mutation, &part.rows);
  part.cost += kMutationCost + mutation.value.size();
  return part.cost + part.before_images.size() < part_size || FlushPart(branch, part);
}

bool StagedCommitter::FlushPart(Branch& branch, PendingPart& part) {
  const PendingPart flushed = std::exchange(part, {.read_retry_count = part.read_retry_count});
  return flushed.rows.empty() || ApplyPart(branch, flushed.rows, flushed.before_images);
}

bool StagedCommitter::ApplyLargeValue(Branch& branch, const Mutation& put,
                                      std::string_view before_image) {
  const size_t part_size = shard_.options.staged_part_size;
  const MetadataKey key(MetadataKind::kPartialValue, branch.id);
  for (size_t offset = 0; offset < put.value.size(); offset += part_size) {
    std::string record;
    AppendMutation(Mutation{offset == 0 ? Mutation::Kind::kPut : Mutation::Kind::kAppend,
                            key.view(), put.value.substr(offset, part_size)},
                   &record);
    if (offset + part_size >= put.value.size()) {
      AppendMutation(Mutation{Mutation::Kind::kMoveToRow, key.view(), put.key}, &record);
    }
    if (!ApplyPart(branch, record, std::exchange(before_image, {}))) return false;
  }
  return true;
}

bool StagedCommitter::ApplyPart(Branch& branch, std::string_view rows,
                                std::string_view before_images) {
  ReleaseCommitSpace(branch, rows.size());
  return AppendPart(branch, {.type = RecordType::kAppliedPart,
                             .transaction = branch.id,
                             .timestamp = branch.write_set->timestamp(),
                             .before_images = before_images,
                             .part_index = branch.applied_part_count++,
                             .rows = rows});
}

bool StagedCommitter::AppendPart(Branch& branch, const Record& part) {
  Partition& partition = *branch.partition;
  const auto can_append = [&, state = branch.state()] {
    return branch.state() == state && !branch.has_ended() && partition.is_writable();
  };
  io::FiberEvent turn;
  appenders_.push_back(&turn);
  if (appenders_.size() > 1) turn.Wait();
  // A longer backlog would delay all writes.
  while ((shard_.store->IsWriteBacklogged() || shard_.log->IsReplicaWriteStalled()) &&
         can_append()) {
    io::SleepFiber(kBacklogPollPeriod);
  }
  const bool is_appended = can_append();
  if (is_appended) {
    partition.pipeline().WaitUntilCommittedUnderLease(
        partition.AppendRecord(part, Urgency::kImmediate));
  }
  appenders_.pop_front();
  if (!appenders_.empty()) appenders_.front()->Notify();
  while (branch.is_decided() && can_append() && partition.pipeline().IsStalled())
    io::SleepFiber(kBacklogPollPeriod);
  return is_appended;
}

std::shared_ptr<WriteSet> StagedCommitter::RecoverWrites(ShardState& shard, Partition& partition,
                                                         TransactionId id,
                                                         const StagedValue& staged) {
  if (staged.has_runs) {
    auto write_set = std::make_shared<WriteSet>(id, "");
    write_set->spilled_runs = OpenStagedRuns(*shard.store, partition.id(), id, staged);
    return write_set;
  }
  StatusOr<std::string> batch =
      ReadStagedBatch(*shard.store, partition.id(), id, staged.part_count);
  if (!batch.ok()) {
    ReportUnreadableWrites(shard, partition, batch.status());
    return nullptr;
  }
  auto write_set = std::make_shared<WriteSet>(id, *std::move(batch));
  write_set->BuildIndex();
  return write_set;
}

std::string StagedCommitter::EncodeRemoval(TransactionId id, uint64_t part_count, bool has_runs) {
  std::string batch;
  DeleteMetadata(MetadataKey(MetadataKind::kStaged, id), &batch);
  if (has_runs) {
    const KeyRange rows = MakePrefixRange(MakeStagingPrefix(id));
    AppendMutation(Mutation{Mutation::Kind::kDeleteRange, rows.begin, rows.end}, &batch);
    return batch;
  }
  for (uint64_t i = 0; i < part_count; ++i) {
    AppendMutation(Mutation{Mutation::Kind::kDelete, MakeStagedPartKey(id, i)}, &batch);
  }
  return batch;
}

}  // namespace twinleaf::transaction

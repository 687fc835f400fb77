#include "transaction/participant/commit/staged_commit.h"

#include <chrono>
#include <utility>

#include "access/sorted_run.h"
#include "base/errors.h"
#include "base/node_memory.h"
#include "transaction/log/metadata.h"

namespace twinleaf::transaction {
namespace {

using storage::Mutation;
using namespace std::chrono_literals;

// Applying a mutation costs about as much as this many bytes of its value.
constexpr size_t kMutationCost = 512;
constexpr Duration kBacklogPollPeriod = 10ms;
// No load has this id, so its key range is free.
constexpr access::LoadId kStagingLoadId = 0;

std::string MakePartKey(TransactionId id, uint64_t part_index) {
  std::string key = access::GetLoadRange(kStagingLoadId).begin;
  ByteWriter writer(&key);
  Encode(id, writer);
  writer.WriteVarint(part_index);
  return key;
}

}  // namespace

bool StagedCommitter::StageBranch(Branch& branch) {
  // A fence that starts a change log from now on waits for the branch.
  branch.is_staged = true;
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
  if (branch.is_decided()) return false;

  const size_t part_size = shard_.options.staged_part_size;
  const std::string_view batch = write_set->batch();
  branch.staged_set = write_set;
  branch.staged_part_count = batch.size() / part_size + 1;
  std::string record;
  PutMetadata(MetadataKey(MetadataKind::kStaged, branch.id), StagedValue{branch.staged_part_count},
              &record);
  for (uint64_t i = 0; i < branch.staged_part_count; ++i, record.clear()) {
    AppendMutation(Mutation{Mutation::Kind::kPut, MakePartKey(branch.id, i),
                            batch.substr(i * part_size, part_size)},
                   &record);
    if (!AppendPart(branch, {.type = RecordType::kStagedPart,
                             .transaction = branch.id,
                             .part_index = i,
                             .internal_mutations = record}) ||
        branch.is_decided() || branch.partition->pipeline().IsStalled())
      return false;
  }
  return true;
}

bool StagedCommitter::ApplyWrites(Branch& branch) {
  const size_t part_size = shard_.options.staged_part_size;
  branch.partition->versions().StartApplying(*branch.write_set);
  std::string record;
  std::string before_images;
  size_t cost = 0;
  const auto flush_part = [&] {
    const bool is_applied = record.empty() || ApplyPart(branch, record, before_images);
    record.clear();
    before_images.clear();
    cost = 0;
    return is_applied;
  };
  for (const auto& [key, value] : branch.write_set->index()) {
    const Mutation mutation{value ? Mutation::Kind::kPut : Mutation::Kind::kDelete, key,
                            value.value_or("")};
    // ChangeDecoder relies on the order of the keys.
    const bool is_large = mutation.value.size() > part_size;
    if ((is_large && !flush_part()) || !branch.partition->is_writable()) return false;
    if (shard_.change_log.NeedsBeforeImage(key)) {
      AppendBeforeImage(*shard_.store, branch, key, shard_.field_codec, &before_images);
    }
    if (is_large) {
      if (!ApplyLargeValue(branch, mutation, std::exchange(before_images, {}))) return false;
      continue;
    }
    AppendMutation(mutation, &record);
    cost += kMutationCost + mutation.value.size();
    if (cost + before_images.size() >= part_size && !flush_part()) return false;
  }
  return flush_part();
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
  // A longer backlog would make the leaf refuse all writes.
  while (shard_.store->IsWriteBacklogged() && can_append()) io::SleepFiber(kBacklogPollPeriod);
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
                                                         TransactionId id, uint64_t part_count) {
  std::string batch;
  std::string part;
  for (uint64_t i = 0; i < part_count; ++i) {
    const StatusOr<bool> exists =
        shard.store->Get(partition.id(), MakePartKey(id, i), storage::ReadMode::kBlocking, &part);
    if (!exists.value_or(false)) {
      const Status status = exists.ok() ? MakeError(errors::kCorruption,
                                                    "part {} of a staged transaction is missing", i)
                                        : exists.status();
      partition.ReportReadError(status).IgnoreError();
      if (!HasErrorCode(status, errors::kCorruption)) {
        shard.environment.runtime->Terminate(status);
      }
      return nullptr;
    }
    if (i == 0) batch.reserve(part_count * part.size());
    batch.append(part);
  }
  auto write_set = std::make_shared<WriteSet>(id, std::move(batch));
  write_set->BuildIndex();
  return write_set;
}

std::string StagedCommitter::EncodeRemoval(TransactionId id, uint64_t part_count) {
  std::string batch;
  DeleteMetadata(MetadataKey(MetadataKind::kStaged, id), &batch);
  for (uint64_t i = 0; i < part_count; ++i) {
    AppendMutation(Mutation{Mutation::Kind::kDelete, MakePartKey(id, i)}, &batch);
  }
  return batch;
}

}  // namespace twinleaf::transaction

#include "transaction/participant/schema_barrier.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "io/fiber.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinPollPeriod = 2ms;
constexpr Duration kMaxPollPeriod = 50ms;

// The batch of any prepared or staged branch was encoded for the change logs of the older version.
bool UsesOlderVersion(const Branch& branch, access::TableVersion minimum) {
  if (branch.is_prepared() || branch.is_staged) return true;
  return std::ranges::any_of(branch.tables, [&](const access::TableVersion& table) {
    return table.table_id == minimum.table_id && table.version < minimum.version;
  });
}

StatusOr<std::string> EncodeRangeDeletions(const SchemaVersionBarrier& request) {
  std::string batch;
  if (request.ingested_load_id != 0) {
    const KeyRange range = access::GetLoadRange(request.ingested_load_id);
    storage::AppendMutation({storage::Mutation::Kind::kIngest, range.begin, range.end}, &batch);
    return batch;
  }
  for (const SchemaVersionBarrier::Range& range : request.obsolete_ranges) {
    if (range.begin.empty() || storage::IsMetadataKey(range.begin) || range.end <= range.begin) {
      return MakeError(errors::kInvalidArgument,
                       "an obsolete range needs bounds and must not include metadata keys");
    }
    storage::AppendMutation({storage::Mutation::Kind::kDeleteRange, range.begin, range.end},
                            &batch);
  }
  return batch;
}

// Returns false if `operation` is cancelled first.
bool WaitForOlderBranches(ShardState& shard, const Partition& partition,
                          const SchemaVersionBarrier& request, const Operation& operation) {
  const access::TableVersion awaited{request.minimum.table_id, request.waits_for_all_versions
                                                                   ? UINT64_MAX
                                                                   : request.minimum.version};
  for (const BranchPointer& branch : shard.branches.ListPartition(partition)) {
    for (Duration delay = kMinPollPeriod;
         !branch->has_ended() && UsesOlderVersion(*branch, awaited);
         delay = std::min(2 * delay, kMaxPollPeriod)) {
      io::SleepFiber(delay);
      if (operation.is_cancelled()) return false;
    }
  }
  return true;
}

}  // namespace

void RaiseSchemaBarriers(ShardState& shard, Peer& peer,
                         const SchemaVersionBarrier& borrowed_request) {
  const OwnedMessage<SchemaVersionBarrier> request(borrowed_request);
  const Operation operation(&shard, peer, request->request_id);
  const access::LoadId load_id = request->ingested_load_id;
  const StatusOr<std::string> deletions = EncodeRangeDeletions(*request);
  if (!deletions.ok()) return operation.SendStatus(deletions.status());
  if (storage::IsMetadataKey(request->change_log.key_prefix)) {
    return operation.SendStatus(
        MakeError(errors::kInvalidArgument, "a change log must not consist of metadata keys"));
  }
  std::vector<std::shared_ptr<Partition>> partitions;
  for (const PartitionEpoch target : request->partitions) {
    partitions.push_back(shard.FindServingPartition(target));
    if (partitions.back() == nullptr) return operation.RefuseRequest(target.id);
  }
  for (const auto& partition : partitions) shard.WaitForClock(*partition);
  if (operation.is_cancelled()) return;
  for (const auto& partition : partitions) {
    if (!partition->is_writable()) return operation.RefuseRequest(partition->id());
    const Timestamp timestamp = shard.clock.CreateTimestamp();
    shard.history.HandleSchemaBarrierAppended(partition->id(), timestamp, request->minimum);
    partition->AppendRecord(
        {.type = RecordType::kSchemaBarrier,
         .timestamp = timestamp,
         .tables = {request->minimum},
         .internal_mutations = partition->schema_versions().RaiseBarrier(*request)},
        Urgency::kImmediate);
  }
  for (const auto& partition : partitions) {
    if (!WaitForOlderBranches(shard, *partition, *request, operation)) return;
    partition->WaitForLockPromises();
    if (!partition->is_writable()) return operation.RefuseRequest(partition->id());
    if (deletions->empty() ||
        (load_id != 0 && std::exchange(partition->last_ingested_load_id, load_id) == load_id)) {
      continue;
    }
    partition->AppendRecord({.type = load_id != 0 ? RecordType::kIngest : RecordType::kDeleteRanges,
                             .timestamp = shard.clock.CreateTimestamp(),
                             .tables = {request->minimum},
                             .rows = *deletions},
                            Urgency::kImmediate);
  }
  Reply reply;
  for (const auto& partition : partitions) {
    CommitPipeline& pipeline = partition->pipeline();
    if (!pipeline.WaitUntilCommittedUnderLease(pipeline.last_lsn())) {
      return operation.RefuseRequest(partition->id());
    }
    reply.partitions.push_back(partition->DescribePosition());
  }
  operation.SendReply(reply);
}

}  // namespace twinleaf::transaction

#include "transaction/participant/forwarded_writes.h"

#include <memory>
#include <string>

#include "base/errors.h"
#include "transaction/participant/spill/spilled_runs.h"
#include "transaction/participant/versions/snapshot.h"

namespace twinleaf::transaction {
namespace {

using storage::Mutation;

// The memory of an entry of a WriteBuffer, beside its key and value.
constexpr size_t kEntrySize = 112;

}  // namespace

void SendWrites(const ShardState& shard, Peer& peer, const FetchWrites& request) {
  const BranchPointer branch =
      shard.branches.FindBranch({peer.coordinator_id, request.transaction}, request.partition);
  if (branch == nullptr || branch->state() != Branch::State::kIdle ||
      request.first_index > branch->undo_log.size()) {
    return shard.SendStatus(peer, request.request_id, MakeLostBranchError(request.partition));
  }
  if (branch->spilled_runs != nullptr && branch->spilled_runs->HasWrites()) {
    return shard.SendStatus(
        peer, request.request_id,
        MakeError(errors::kRetryable,
                  "partition {} has moved since the snapshot of a large transaction; try again",
                  request.partition));
  }
  std::string batch;
  uint64_t index = request.first_index;
  for (; index < branch->undo_log.size() && batch.size() < kMessagePartSize; ++index) {
    const std::string& key = branch->undo_log[index].key;
    const std::optional<std::string>& value = branch->writes->at(key);
    storage::AppendMutation(value ? Mutation{Mutation::Kind::kPut, key, *value}
                                  : Mutation{Mutation::Kind::kDelete, key},
                            &batch);
  }
  std::string chunk;
  ByteWriter writer(&chunk);
  writer.WriteVarint(index);
  writer.WriteString(batch);
  Reply reply{.request_id = request.request_id, .chunk = chunk};
  shard.SendReply(peer, reply);
}

Status AddWritesToSnapshot(Peer& peer, const StoreWrites& request) {
  const auto snapshot = peer.snapshots.find(request.snapshot_id);
  if (snapshot == peer.snapshots.end()) return MakeErrorFromText(errors::kNotServing, "");
  // A registration that was repeated after a link failure lacks the earlier batches.
  if (!request.is_first && !snapshot->second->forwarded_writes.contains(request.partition)) {
    return MakeErrorFromText(errors::kNotServing, "");
  }
  Snapshot::ForwardedWrites& moved = snapshot->second->forwarded_writes[request.partition];
  const bool is_first = request.is_first || moved.writes == nullptr;
  size_t size = request.batch.size() + (is_first ? 0 : moved.memory.size());
  storage::VisitMutations(request.batch, [&](const Mutation&) { size += kEntrySize; });
  if (!moved.memory.TryResize(
          size, size <= kMessagePartSize ? MemoryPriority::kShort : MemoryPriority::kLong)) {
    return MakeMemoryError("Reading the transaction's writes in a partition that has moved", size);
  }
  moved.transaction = request.transaction;
  if (is_first) {
    moved.writes = std::make_shared<WriteBuffer>();
  } else if (moved.writes.use_count() > 1) {
    moved.writes = std::make_shared<WriteBuffer>(*moved.writes);
  }
  storage::VisitMutations(request.batch, [&](const Mutation& mutation) {
    (*moved.writes)[std::string(mutation.key)] =
        mutation.kind == Mutation::Kind::kPut ? std::optional(mutation.value) : std::nullopt;
  });
  return OkStatus();
}

}  // namespace twinleaf::transaction

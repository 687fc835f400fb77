#include "transaction/participant/versions/write_conflicts.h"

#include <limits>
#include <memory>
#include <vector>

#include "transaction/participant/read_context.h"

namespace twinleaf::transaction {
namespace {

using storage::ReadMode;

constexpr size_t kMaxInlineKeyCount = 64;

// Returns the keys that `call_number`, the last call, was the first to write.
std::vector<std::string> ListNewKeys(const Branch& branch, uint64_t call_number) {
  std::vector<std::string> keys;
  for (auto entry = branch.undo_log.rbegin();
       entry != branch.undo_log.rend() && entry->call_number == call_number; ++entry) {
    if (!entry->was_written) keys.push_back(entry->key);
  }
  return keys;
}

// Returns null if the shard lacks the branch's partition in the snapshot of `call`.
std::shared_ptr<Snapshot> FindSnapshot(const ShardState& shard, const Branch& branch,
                                       const Call& call) {
  if (call.has_clock_snapshot()) {
    auto snapshot = std::make_shared<Snapshot>();
    const Timestamp timestamp = call.snapshot_time.timestamp;
    if (!shard.history.PinState(branch.partition, timestamp, *snapshot)) return nullptr;
    snapshot->Seal(shard.MakeVisibility(Visibility::Kind::kSnapshot, timestamp));
    return snapshot;
  }
  const Peer* peer = shard.FindPeer(branch.peer_id);
  if (peer == nullptr) return nullptr;
  const auto entry = peer->snapshots.find(call.snapshot_id);
  const bool is_usable = entry != peer->snapshots.end() && entry->second->is_sealed() &&
                         entry->second->partitions().contains(branch.partition->id());
  return is_usable ? entry->second : nullptr;
}

StatusOr<bool> HaveEqualValues(std::string_view key, RowView& first, RowView& second) {
  TL_ASSIGN_OR_RETURN(const std::optional<std::string> first_value, first.GetCommitted(key));
  TL_ASSIGN_OR_RETURN(const std::optional<std::string> second_value, second.GetCommitted(key));
  return first_value == second_value;
}

// Returns false if a key has stayed because it could not be read.
bool RemoveEqualKeys(RowView first, RowView second, std::vector<std::string>& keys) {
  bool is_complete = true;
  std::erase_if(keys, [&](const std::string& key) {
    const StatusOr<bool> is_equal = HaveEqualValues(key, first, second);
    is_complete &= is_equal.ok();
    return is_equal.value_or(false);
  });
  return is_complete;
}

void RemoveUnchangedKeys(ShardState& shard, const Branch& branch, const Call& call,
                         std::vector<std::string>& keys) {
  const PartitionId id = branch.partition->id();
  if (call.has_clock_snapshot() && branch.partition->versions().write_sets().empty() &&
      shard.history.IsUnchangedSince(id, call.snapshot_time.timestamp)) {
    return keys.clear();
  }
  const std::shared_ptr<Snapshot> snapshot = FindSnapshot(shard, branch, call);
  if (snapshot == nullptr) return;
  const Visibility latest = shard.MakeVisibility(Visibility::Kind::kLatest, shard.clock.latest());
  std::string output;
  BoundedRun run(&call, &output, std::numeric_limits<size_t>::max());
  if (keys.size() <= kMaxInlineKeyCount &&
      RemoveEqualKeys(
          snapshot->CreateView(id, ReadMode::kCacheOnly, nullptr, &run),
          {{id, shard.store, ReadMode::kCacheOnly, &branch.partition->versions().overlay()},
           latest,
           &run},
          keys)) {
    return;
  }
  Snapshot present(*shard.store);
  present.Pin(branch.partition);
  present.Seal(latest);
  io::RunOnWorker(*shard.environment.workers, [&] {
    RemoveEqualKeys(snapshot->CreateView(id, ReadMode::kBlocking, nullptr, &run),
                    present.CreateView(id, ReadMode::kBlocking, nullptr, &run), keys);
  });
}

}  // namespace

std::string FindWriteConflicts(ShardState& shard, const Branch& branch, const WriteCall& call) {
  std::vector<std::string> keys = ListNewKeys(branch, call.call_number);
  // The latest value is still open after a handover, and for a counter.
  if (branch.fallback_writes) {
    for (const auto& [key, value] : branch.fallback_writes->writes) keys.push_back(key);
  } else if (!keys.empty()) {
    RemoveUnchangedKeys(shard, branch, call, keys);
  }
  for (const auto& increment : branch.escrow.increments()) {
    if (increment.call_number == call.call_number) keys.push_back(increment.counter->key);
  }
  std::string conflicts;
  ByteWriter writer(&conflicts);
  for (const std::string& key : keys)
    Encode(Reply::WriteConflict{branch.partition->id(), key}, writer);
  return conflicts;
}

}  // namespace twinleaf::transaction

#include "transaction/recovery/messages.h"

#include <algorithm>
#include <chrono>

#include "storage/write_batch.h"

namespace twinleaf::transaction::recovery {

Id EncodeId(TransactionId id) {
  Id encoded;
  encoded.set_coordinator_id(id.coordinator_id);
  encoded.set_start_timestamp(id.start_timestamp);
  return encoded;
}

WallTime EstimateWallTime(Timestamp timestamp) {
  constexpr Timestamp kMaxWallTimestamp = Duration::max() / std::chrono::microseconds(1);
  return WallTime(std::chrono::microseconds(std::min(timestamp, kMaxWallTimestamp)));
}

bool MayInvolve(const Transaction& transaction, PartitionId partition) {
  return transaction.participant_ids().empty() ||
         std::ranges::count(transaction.participant_ids(), partition) != 0;
}

bool MayContainCommit(const LostInterval& interval, const Transaction& commit) {
  return commit.timestamp() > interval.begin_timestamp() &&
         commit.timestamp() <= interval.end_timestamp() &&
         MayInvolve(commit, interval.partition_id());
}

void AddWrites(std::string_view batch, const Request& request, Transaction& transaction) {
  // The report must be able to store each value, whatever the nodes' memory limits.
  constexpr size_t kMaxValueSize = size_t{1} << 20;
  constexpr size_t kMaxTotalValueSize = size_t{16} << 20;
  const auto& prefixes = request.key_prefixes();
  if (prefixes.empty()) return;
  size_t total_value_size = 0;
  storage::VisitMutations(batch, [&](const storage::Mutation& mutation) {
    const auto next = std::upper_bound(prefixes.begin(), prefixes.end(), mutation.key);
    if (next == prefixes.begin() || !mutation.key.starts_with(*std::prev(next))) return;
    Transaction::Write& write = *transaction.add_writes();
    *write.mutable_key() = mutation.key;
    write.set_is_deletion(mutation.kind == storage::Mutation::Kind::kDelete);
    if (mutation.value.size() > kMaxValueSize) return;
    total_value_size += mutation.value.size();
    if (!write.is_deletion() && total_value_size <= kMaxTotalValueSize) {
      *write.mutable_value() = mutation.value;
    }
  });
}

}  // namespace twinleaf::transaction::recovery

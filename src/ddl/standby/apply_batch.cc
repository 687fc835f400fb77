#include "ddl/standby/apply_batch.h"

#include <utility>

#include "base/errors.h"
#include "catalog/entry_format.h"
#include "ddl/schema_change_log.h"
#include "ddl/standby/standby_state.h"
#include "execution/write/increment_update.h"

namespace twinleaf::ddl {
namespace {

constexpr size_t kMaxBatchSize = size_t{512} << 10;
// For a key's lock and its entries in maps.
constexpr size_t kEntryOverhead = 128;

Status ApplyIncrement(const access::Increment& increment, std::optional<std::string>& row) {
  const access::FieldCodec codec = execution::GetRowFieldCodec();
  if (!row || !codec.get_field(*row, increment.field)) {
    return MakeError(errors::kCorruption, "The log increments the missing field {}",
                     increment.field);
  }
  codec.add_to_field(increment.field, increment.amount, &*row);
  return OkStatus();
}

}  // namespace

void ApplyBatch::AddWrite(std::string_view key, std::optional<std::string_view> value) {
  if (const auto entry = increments_.find(key); entry != increments_.end())
    increments_.erase(entry);
  writes_[std::string(key)] = value;
  size_ += key.size() + value.value_or("").size() + kEntryOverhead;
}

Status ApplyBatch::AddIncrement(std::string_view key, const access::Increment& increment) {
  if (increment.amount == 0) return OkStatus();
  const auto write = writes_.find(key);
  if (write != writes_.end()) return ApplyIncrement(increment, write->second);
  increments_[std::string(key)].push_back(increment);
  size_ += key.size() + kEntryOverhead;
  return OkStatus();
}

bool ApplyBatch::IsFull() const { return size_ >= kMaxBatchSize; }

Status ApplyBatch::Commit(StandbyProgress& progress) {
  execution::RepairTransaction transaction = BeginChangeLogTransaction(client_);
  const Status status = AddToTransaction(transaction);
  stored_progress_ = catalog::SerializeEntry(progress);
  transaction.PutEntry({partition_, std::string(kStandbyProgressKey), stored_progress_});
  size_ = 0;
  return transaction.Finish(status);
}

Status ApplyBatch::AddToTransaction(execution::RepairTransaction& transaction) {
  std::vector<execution::StoredEntry> keys = {{partition_, std::string(kStandbyProgressKey)}};
  for (const auto& [key, increments] : increments_) keys.push_back({partition_, key});
  TL_ASSIGN_OR_RETURN(auto values, transaction.ReadValues(keys));
  auto value = values.begin();
  if (*value != stored_progress_) {
    return MakeError(errors::kRetryable, "Another attempt applies the log of partition {}",
                     partition_);
  }
  for (const auto& [key, increments] : std::exchange(increments_, {})) {
    std::optional<std::string>& row = writes_[key] = std::move(*++value);
    for (const access::Increment& increment : increments) {
      TL_RETURN_IF_ERROR(ApplyIncrement(increment, row));
    }
  }
  for (auto& [key, row] : std::exchange(writes_, {})) {
    row ? transaction.PutEntry({partition_, key, *std::move(row)})
        : transaction.DeleteEntry({partition_, key});
  }
  return OkStatus();
}

}  // namespace twinleaf::ddl

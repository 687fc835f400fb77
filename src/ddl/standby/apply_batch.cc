#include "ddl/standby/apply_batch.h"

#include <xxhash.h>

#include <utility>

#include "base/errors.h"
#include "catalog/entry_format.h"
#include "ddl/parallel.h"
#include "ddl/schema_change_log.h"
#include "ddl/standby/standby_state.h"
#include "execution/write/increment_update.h"
#include "io/fiber.h"

namespace twinleaf::ddl {
namespace {

constexpr size_t kMaxBatchSize = size_t{512} << 10;
// For a key's lock and its entries in maps.
constexpr size_t kEntryOverhead = 128;
constexpr int kMaxPartAttemptCount = 30;
// It starts with topology::kChangeLogKeyPrefix.
constexpr std::string_view kPartKeyPrefix = "\xfeLOGP";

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
  TL_ASSIGN_OR_RETURN(auto values, transaction.ReadValues(keys, access::LockMode::kExclusive));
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
  size_t call_size = 0;
  for (auto& [key, row] : std::exchange(writes_, {})) {
    if (!row) {
      transaction.DeleteEntry({partition_, key});
    } else if (row->size() > kMaxBatchSize) {
      TL_ASSIGN_OR_RETURN(const std::vector<std::string> part_keys, StoreParts(key, *row));
      row.reset();
      transaction.JoinEntries(partition_, key, part_keys);
    } else {
      call_size += row->size();
      transaction.PutEntry({partition_, key, *std::move(row)});
    }
    // One record can be much larger than a batch.
    call_size += key.size();
    if (call_size < kMaxBatchSize) continue;
    call_size = 0;
    TL_RETURN_IF_ERROR(transaction.SendWrites());
  }
  return OkStatus();
}

StatusOr<std::vector<std::string>> ApplyBatch::StoreParts(std::string_view key,
                                                          std::string_view row) {
  // These transactions are not fenced, so another version of the row must get other keys.
  const uint64_t hash = XXH3_64bits(row.data(), row.size());
  std::vector<std::string> part_keys;
  for (size_t offset = 0; offset < row.size(); offset += kMaxBatchSize) {
    part_keys.push_back(fmt::format("{}{:x}/{}/{}", kPartKeyPrefix, hash, part_keys.size(), key));
    // An overloaded leaf refuses a part for a moment, and the next round would repeat all parts.
    for (int attempt = 1;; ++attempt) {
      execution::RepairTransaction transaction = BeginChangeLogTransaction(client_);
      transaction.PutEntry(
          {partition_, part_keys.back(), std::string(row.substr(offset, kMaxBatchSize))});
      Status status = transaction.Finish(OkStatus());
      if (status.ok()) break;
      if (!IsTransient(status) || attempt == kMaxPartAttemptCount) return status;
      io::SleepFiber(kRetryDelay);
    }
  }
  return part_keys;
}

}  // namespace twinleaf::ddl

#include "execution/operators/spilled_hash_table.h"

#include <xxhash.h>

#include <algorithm>

#include "base/bytes.h"

namespace twinleaf::execution {
namespace {

constexpr size_t kMinBlockSize = 2048;
// Blocks grow with the table, so that their index takes a bounded share of the memory budget.
constexpr size_t kBudgetPerBlock = 2048;

std::string HashKey(std::string_view key) {
  std::string hash;
  ByteWriter(&hash).WriteBigEndian<uint64_t>(XXH3_64bits(key.data(), key.size()));
  return hash;
}

}  // namespace

Status SpilledHashTable::AddEntry(std::string_view key, std::string_view value) {
  entry_.clear();
  ByteWriter(&entry_).WriteString(key);
  return sorter_->AddEntry(HashKey(key), entry_.append(value));
}

Status SpilledHashTable::Finish() {
  const size_t block_size =
      std::max(kMinBlockSize, sorter_->GetTotalSize() / (GetMemoryBudget() / kBudgetPerBlock + 1));
  spill::FileRun::Builder builder(std::make_shared<spill::SpillFile>(environment_), block_size,
                                  /*is_searchable=*/true, spill::IoMode::kSuspending);
  TL_RETURN_IF_ERROR(sorter_->VisitEntries([&](std::string_view hash, std::string_view entry) {
    return builder.AddEntry(hash, entry);
  }));
  sorter_ = nullptr;
  TL_ASSIGN_OR_RETURN(run_, builder.Finish());
  return OkStatus();
}

Status SpilledHashTable::VisitValues(std::string_view key,
                                     absl::FunctionRef<Status(ByteReader&)> visit) const {
  const std::string hash = HashKey(key);
  const std::unique_ptr<Cursor> cursor =
      run_->Scan({hash, hash + '\0'}, ScanDirection::kForward, spill::IoMode::kSuspending);
  while (cursor->Next()) {
    TL_RETURN_IF_ERROR(frame_.CountRow());
    ByteReader reader(cursor->value());
    if (reader.ReadString() == key) TL_RETURN_IF_ERROR(visit(reader));
  }
  return cursor->status();
}

}  // namespace twinleaf::execution

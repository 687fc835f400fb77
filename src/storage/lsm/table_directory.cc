#include "storage/lsm/table_directory.h"

#include <fmt/format.h>

#include <algorithm>

namespace twinleaf::storage {

std::string TableDirectory::GetTableName(uint64_t number) {
  return fmt::format("table-{:08}.sst", number);
}

StatusOr<uint64_t> TableDirectory::GetUnreservedSize() const {
  TL_ASSIGN_OR_RETURN(const uint64_t free_size, disk_.GetFreeSize(path_));
  return free_size - std::min(free_size, reserved_size_ + *claimed_size_);
}

StatusOr<TablePointer> TableDirectory::OpenTable(uint64_t number) {
  if (number > last_number_) last_number_ = number;
  auto table = std::make_unique<Table>(&disk_, GetTablePath(number), number, cache_.get());
  TL_RETURN_IF_ERROR(table->Open());
  return TablePointer(table.release(), [this](Table* unused_table) {
    deletion_thread_.Submit([owner = std::unique_ptr<Table>(unused_table)] {});
  });
}

}  // namespace twinleaf::storage

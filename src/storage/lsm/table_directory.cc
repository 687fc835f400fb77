#include "storage/lsm/table_directory.h"

#include <fmt/format.h>

namespace twinleaf::storage {

std::string TableDirectory::GetTableName(uint64_t number) {
  return fmt::format("table-{:08}.sst", number);
}

StatusOr<TablePointer> TableDirectory::OpenTable(uint64_t number) {
  if (number > last_number_) last_number_ = number;
  auto table = std::make_unique<Table>(GetTablePath(number), number, cache_.get());
  TL_RETURN_IF_ERROR(table->Open());
  return TablePointer(table.release(), [this](Table* unused_table) {
    deletion_thread_.Submit([owner = std::unique_ptr<Table>(unused_table)] {});
  });
}

}  // namespace twinleaf::storage

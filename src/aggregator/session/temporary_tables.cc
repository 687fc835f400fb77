#include "aggregator/session/temporary_tables.h"

#include <utility>

namespace twinleaf::aggregator {
namespace {

constexpr size_t kPlanCacheSize = size_t{256} << 10;

size_t EstimateMemory(const catalog::Table& table) {
  constexpr size_t kElementSize = 1024;
  // The texts of the encoded form, with the unused capacity and the overhead of their allocations.
  size_t size = 2 * catalog::EncodeTable(table).size() +
                kElementSize * (table.columns.size() + table.indexes.size());
  for (const catalog::Column& column : table.columns) {
    if (column.type.members != nullptr)
      size += column.type.members->capacity() * sizeof(std::string);
  }
  return size;
}

}  // namespace

TemporaryTables::~TemporaryTables() {
  for (const catalog::TablePointer& table : tables_) DropStorage(*table);
  ReleaseDroppedTables();
}

Status TemporaryTables::AddTable(const catalog::TablePointer& table) {
  tables_.push_back(table);
  metadata_.reset();
  table_size_ += EstimateMemory(*table);
  Status status = memory_.Resize(kPlanCacheSize + table_size_);
  if (!status.ok()) RemoveTable(table);
  return status;
}

void TemporaryTables::RemoveTable(const catalog::TablePointer& table, bool keeps_rows) {
  if (!keeps_rows) DropStorage(*table);
  if (std::erase(tables_, table) != 0) table_size_ -= EstimateMemory(*table);
  metadata_.reset();
  plans_.reset();
  // A decrease cannot fail.
  memory_.Resize(tables_.empty() ? 0 : kPlanCacheSize + table_size_).IgnoreError();
}

void TemporaryTables::DropStorage(const catalog::Table& table) {
  for (const catalog::StorageId id : table.GetStorageIds()) dropped_ids_.push_back(id);
}

const MetadataPointer& TemporaryTables::ExtendMetadata(const MetadataPointer& base) {
  if (metadata_ != nullptr && metadata_->version() == base->version()) return metadata_;
  auto catalog = std::make_shared<catalog::Catalog>(*base->catalog);
  for (const catalog::TablePointer& table : tables_) catalog->AddTemporaryTable(table);
  auto metadata = std::make_shared<Metadata>(*base);
  metadata->catalog = std::move(catalog);
  plans_ = std::make_unique<planner::PlanCache<ExecutablePlan>>(kPlanCacheSize);
  return metadata_ = std::move(metadata);
}

}  // namespace twinleaf::aggregator

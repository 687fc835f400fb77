#include "aggregator/session/temporary_tables.h"

#include <utility>

namespace twinleaf::aggregator {
namespace {

constexpr size_t kPlanCacheSize = size_t{256} << 10;

size_t EstimateMemory(const std::vector<catalog::TablePointer>& tables) {
  constexpr size_t kElementSize = 1024;
  size_t size = tables.empty() ? 0 : kPlanCacheSize;
  for (const catalog::TablePointer& table : tables)
    size += kElementSize * (table->columns.size() + table->indexes.size());
  return size;
}

}  // namespace

TemporaryTables::~TemporaryTables() {
  dropped_tables_.insert(dropped_tables_.end(), tables_.begin(), tables_.end());
  ReleaseDroppedTables();
}

Status TemporaryTables::AddTable(const catalog::TablePointer& table) {
  tables_.push_back(table);
  metadata_.reset();
  Status status = memory_.Resize(EstimateMemory(tables_));
  if (!status.ok()) RemoveTable(table);
  return status;
}

void TemporaryTables::RemoveTable(const catalog::TablePointer& table, bool keeps_rows) {
  if (!keeps_rows) dropped_tables_.push_back(table);
  std::erase(tables_, table);
  metadata_.reset();
  plans_.reset();
  if (tables_.empty()) memory_.Release();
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

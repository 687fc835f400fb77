#include "aggregator/transaction_tables.h"

#include <algorithm>
#include <optional>

#include "base/errors.h"

namespace twinleaf::aggregator {
namespace {

using catalog::Table;

constexpr ErrorCode kDefinitionChanged{1412, "HY000"};

bool HaveSameName(const Table& left, const Table& right) {
  return left.name == right.name && left.database == right.database;
}

bool HaveSameColumnOrder(const Table& earlier, const Table& later) {
  std::vector<uint32_t> positions;
  for (const catalog::Column& column : earlier.columns) {
    if (column.is_hidden) continue;
    std::optional<uint32_t> position = later.FindColumn(column.name);
    if (!position) position = later.FindColumnById(column.id);
    if (position && !later.columns[*position].is_hidden) positions.push_back(*position);
  }
  return std::ranges::is_sorted(positions);
}

// While a primary key is replaced, the earlier version writes the rows of the later one too.
bool HaveSameRows(const Table& earlier, const Table& later) {
  return std::ranges::count(earlier.indexes, later.GetPrimaryIndex().id, &catalog::Index::id) != 0;
}

Status MakeChangeError(ErrorCode code, const Table& table) {
  return MakeError(code,
                   "Table definition has changed: '{}.{}' was renamed, dropped or truncated, or "
                   "its columns were reordered, after this transaction had used it; try restarting "
                   "transaction",
                   table.database, table.name);
}

}  // namespace

bool HasReassignedColumnName(const Table& earlier, const Table& later) {
  const auto is_visible = [](const Table& table, catalog::ColumnId id) {
    const std::optional<uint32_t> position = table.FindColumnById(id);
    return position && !table.columns[*position].is_hidden;
  };
  return std::ranges::any_of(earlier.columns, [&](const catalog::Column& column) {
    const std::optional<uint32_t> position = later.FindColumn(column.name);
    if (column.is_hidden || !position) return false;
    // A converted column has a new id too, but no version shows both.
    const catalog::ColumnId id = later.columns[*position].id;
    return id != column.id && (is_visible(earlier, id) || is_visible(later, column.id));
  });
}

void TransactionTables::Add(std::span<const catalog::TablePointer> tables, bool is_write) {
  for (const catalog::TablePointer& table : tables) {
    const auto entry = std::ranges::find(entries_, table, &Entry::table);
    if (entry == entries_.end()) {
      entries_.push_back({table, is_write});
    } else {
      entry->is_written |= is_write;
    }
  }
}

Status TransactionTables::Check(std::span<const catalog::TablePointer> tables,
                                bool is_write) const {
  for (const catalog::TablePointer& table : tables) {
    if (is_write || !snapshot_next_id_ || table->GetPrimaryIndex().id < *snapshot_next_id_)
      continue;
    return MakeError(kDefinitionChanged, "Table definition has changed, please retry transaction");
  }
  for (const auto& [earlier, is_written] : entries_) {
    for (const catalog::TablePointer& later : tables) {
      if (later == earlier) continue;
      const bool is_compatible = HaveSameName(*earlier, *later)
                                     ? HaveSameRows(*earlier, *later) &&
                                           HaveSameColumnOrder(*earlier, *later) &&
                                           !HasReassignedColumnName(*earlier, *later)
                                     : earlier->id != later->id;
      if (is_compatible) continue;
      return MakeChangeError(is_written || is_write ? errors::kRetryable : kDefinitionChanged,
                             *earlier);
    }
  }
  return OkStatus();
}

Status TransactionTables::CheckWrittenTables(const catalog::Catalog& catalog) const {
  for (const auto& [earlier, is_written] : entries_) {
    if (!is_written) continue;
    const catalog::TablePointer later = catalog.FindTable(earlier->id);
    if (later == nullptr) return MakeChangeError(errors::kRetryable, *earlier);
    TL_RETURN_IF_ERROR(Check({&later, 1}, /*is_write=*/true));
  }
  return OkStatus();
}

}  // namespace twinleaf::aggregator

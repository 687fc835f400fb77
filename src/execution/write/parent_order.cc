#include "execution/write/parent_order.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>

#include "execution/row_buffer.h"
#include "types/key_encoding.h"

namespace twinleaf::execution {
namespace {

struct SelfReference {
  const catalog::ForeignKey* key = nullptr;
  absl::flat_hash_map<std::string, size_t> parent_rows;  // The first with each key.
};

// Returns an empty key if one of the columns is NULL.
std::string EncodeColumns(const catalog::Table& table, const std::vector<uint32_t>& positions,
                          RowView row) {
  std::string key;
  for (const uint32_t position : positions) {
    if (row[position].is_null()) return {};
    AppendKeyPart(row[position], table.columns[position].type, SortOrder::kAscending, &key);
  }
  return key;
}

}  // namespace

StatusOr<std::vector<size_t>> OrderParentsFirst(const catalog::Table& table,
                                                std::span<const Value> values, Frame& frame) {
  const size_t width = table.columns.size();
  const size_t row_count = values.size() / width;
  MemoryCharge charge(frame.memory());
  std::vector<SelfReference> references;
  for (const catalog::ForeignKey& key : table.foreign_keys) {
    if (!key.References(table)) continue;
    std::vector<uint32_t> positions;
    for (const std::string& name : key.parent_columns) {
      if (const auto position = table.FindColumn(name)) positions.push_back(*position);
    }
    references.push_back({&key});
    for (size_t row = 0; row < row_count; ++row) {
      TL_RETURN_IF_ERROR(frame.CountRow());
      const std::string parent_key = EncodeColumns(table, positions, values.subspan(row * width));
      TL_RETURN_IF_ERROR(charge.Add(parent_key.size() + kHashEntrySize));
      if (!parent_key.empty()) references.back().parent_rows.try_emplace(parent_key, row);
    }
  }

  std::vector<size_t> order;
  std::vector<size_t> path;  // Each row's successor is one of its parents.
  std::vector<bool> is_visited(row_count);
  const auto visit_row = [&](size_t row) {
    if (is_visited[row]) return false;
    is_visited[row] = true;
    path.push_back(row);
    return true;
  };
  const auto visit_parent = [&](const SelfReference& reference) {
    const auto parent = reference.parent_rows.find(
        EncodeColumns(table, reference.key->columns, values.subspan(path.back() * width)));
    return parent != reference.parent_rows.end() && visit_row(parent->second);
  };
  for (size_t row = 0; row < row_count; ++row) {
    for (visit_row(row); !path.empty();) {
      TL_RETURN_IF_ERROR(frame.CountRow());
      if (std::ranges::any_of(references, visit_parent)) continue;
      order.push_back(path.back());
      path.pop_back();
    }
  }
  return order;
}

}  // namespace twinleaf::execution

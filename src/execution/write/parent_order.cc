#include "execution/write/parent_order.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string>

#include "execution/row_buffer.h"
#include "execution/table_codec.h"
#include "types/conversion.h"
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

// Sets the element of `is_repeated` for each row that has a unique key of an earlier one.
Status MarkRepeatedKeys(const catalog::Table& table, std::span<const Value> values, Frame& frame,
                        std::vector<bool>& is_repeated) {
  const size_t width = table.columns.size();
  std::string key;
  for (const catalog::Index& index : table.indexes) {
    if (!index.is_unique || index.state != catalog::SchemaState::kPublic) continue;
    const IndexCodec codec(table, index);
    // The writer replaces such a value by a generated one.
    const auto lacks_number = [&](RowView row) {
      return std::ranges::any_of(index.columns, [&](const catalog::IndexColumn& part) {
        return table.columns[part.position].sequence_id != 0 &&
               (row[part.position].is_null() || ConvertToInteger(row[part.position]) == 0);
      });
    };
    MemoryCharge charge(frame.memory());
    absl::flat_hash_set<std::string> keys;
    for (size_t i = 0; i < is_repeated.size(); ++i) {
      TL_RETURN_IF_ERROR(frame.CountRow());
      const RowView row = values.subspan(i * width, width);
      if (!codec.HasUniqueKey(row) || lacks_number(row)) continue;
      codec.EncodeKey(row, &key);
      TL_RETURN_IF_ERROR(charge.Add(key.size() + kHashEntrySize));
      if (!keys.insert(key).second) is_repeated[i] = true;
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<std::vector<size_t>> OrderParentsFirst(const catalog::Table& table,
                                                std::span<const Value> values,
                                                bool keeps_duplicate_order, Frame& frame) {
  const size_t width = table.columns.size();
  const size_t row_count = values.size() / width;
  MemoryCharge charge(frame.memory());
  std::vector<bool> is_repeated(row_count);
  if (keeps_duplicate_order)
    TL_RETURN_IF_ERROR(MarkRepeatedKeys(table, values, frame, is_repeated));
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
      if (!parent_key.empty() && !is_repeated[row])
        references.back().parent_rows.try_emplace(parent_key, row);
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

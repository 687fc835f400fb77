#include "execution/write/child_prefetch.h"

#include <algorithm>

#include "execution/row_buffer.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

// A deeper cascade fails.
constexpr int kMaxDepth = 14;
// Beyond this, larger batches save few calls.
constexpr size_t kMaxSize = size_t{64} << 20;
// A row is kept as a child, as a parent and as an entry.
constexpr size_t kCopyCount = 3;

}  // namespace

Status ChildPrefetch::PrefetchDescendants(const WritableTable& table, std::span<const Row> rows,
                                          int depth) {
  if (rows.empty() || depth == kMaxDepth) return OkStatus();
  if (depth == 0) TL_RETURN_IF_ERROR(entries_.Flush());
  for (const ChildLink& link : table.children) {
    if (link.key->state == catalog::SchemaState::kPublic) {
      TL_RETURN_IF_ERROR(PrefetchChildren(link, rows, depth));
    }
  }
  return OkStatus();
}

Status ChildPrefetch::PrefetchChildren(const ChildLink& link, std::span<const Row> rows,
                                       int depth) {
  const size_t max_size = std::min(kMaxSize, GetCacheSizeLimit());
  std::vector<Row> keys;
  for (const Row& row : rows) {
    Row key;
    for (const uint32_t position : link.parent_columns) key.push_back(row[position]);
    if (std::ranges::none_of(key, &Value::is_null) && !children_.contains(MakeAddress(link, key))) {
      keys.push_back(std::move(key));
    }
  }
  is_complete_ &= charge_.size() < max_size;
  if (keys.empty() || !is_complete_) return OkStatus();
  const bool is_cascading = IsCascading(link.key->on_delete);
  const ChildLookup& lookup = is_cascading ? *link.lookup : *link.probe;
  TL_ASSIGN_OR_RETURN(
      auto results, lookup.FindRowsOfKeys(keys, frame_, (max_size - charge_.size()) / kCopyCount));

  is_complete_ = !results.empty();
  std::vector<Row> children;
  for (size_t i = 0; i < results.size(); ++i) {
    size_t size = GetRowSize(keys[i]) + kHashEntrySize;
    for (const Row& child : results[i])
      size += kCopyCount * GetRowSize(children.emplace_back(child));
    TL_RETURN_IF_ERROR(charge_.Add(size));
    children_.emplace(MakeAddress(link, keys[i]), std::move(results[i]));
  }
  if (!is_cascading) return OkStatus();
  // RowWriter reads each child again, to see what the statement has done to it.
  const TableWriter& writer = link.child->writer;
  TL_RETURN_IF_ERROR(entries_.PrefetchEntries(writer.codecs().front(), children));
  if (link.key->on_delete != catalog::ReferentialAction::kCascade || link.child->children.empty()) {
    return OkStatus();
  }
  return LockAndPrefetchDescendants(*link.child, children, depth + 1);
}

Status ChildPrefetch::LockAndPrefetchDescendants(const WritableTable& table,
                                                 std::span<const Row> locators, int depth) {
  std::vector<Row> parents;
  Row row;
  for (const Row& locator : locators) {
    TL_RETURN_IF_ERROR(frame_.CountRow());
    TL_ASSIGN_OR_RETURN(const bool exists, table.writer.LockRow(locator, entries_, &row));
    if (!exists) continue;
    // A row can be much larger than its locator, so only its referenced columns are kept.
    Row& parent = parents.emplace_back(row.size());
    for (const ChildLink& link : table.children) {
      for (const uint32_t position : link.parent_columns) parent[position] = row[position];
    }
  }
  return PrefetchDescendants(table, parents, depth);
}

std::optional<std::vector<Row>> ChildPrefetch::TakeChildren(const ChildLink& link, RowView key) {
  auto entry = children_.extract(MakeAddress(link, key));
  if (entry.empty()) return std::nullopt;
  return std::move(entry.mapped());
}

ChildPrefetch::Address ChildPrefetch::MakeAddress(const ChildLink& link, RowView key) {
  Address address(&link, "");
  ByteWriter writer(&address.second);
  for (const Value& value : key) WriteValue(value, writer);
  return address;
}

}  // namespace twinleaf::execution

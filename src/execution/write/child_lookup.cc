#include "execution/write/child_lookup.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>

#include "execution/migrations/legacy_collations.h"
#include "execution/operator_builder.h"
#include "execution/table_codec.h"

namespace twinleaf::execution {
namespace {

using expression::FunctionId;

template <typename Operation>
plan::NodePointer MakeNode(Operation operation) {
  return std::make_shared<plan::Node>(plan::Node{std::move(operation)});
}

// Returns the index of `column` among the columns of `key`.
std::optional<uint32_t> FindKeyPart(const catalog::ForeignKey& key,
                                    const catalog::IndexColumn& column) {
  const auto found = std::ranges::find(key.columns, column.position);
  if (found == key.columns.end() || column.prefix_length != 0) return std::nullopt;
  return found - key.columns.begin();
}

bool AreAllInKey(const catalog::ForeignKey& key, std::span<const catalog::IndexColumn> columns) {
  return std::ranges::all_of(
      columns, [&](const auto& column) { return FindKeyPart(key, column).has_value(); });
}

// Prefers an index that is read on one partition, then a local one. Without a suitable index, the
// primary index is scanned.
uint32_t ChooseIndex(const catalog::Table& child, const catalog::ForeignKey& key) {
  uint32_t best_index = 0;
  int best_score = -1;
  for (uint32_t i = 0; i < child.indexes.size(); ++i) {
    const catalog::Index& index = child.indexes[i];
    if (index.state != catalog::SchemaState::kPublic || index.is_fulltext ||
        index.columns.size() < key.columns.size() ||
        !AreAllInKey(key, std::span(index.columns).first(key.columns.size()))) {
      continue;
    }
    const bool is_routed = AreAllInKey(key, IndexCodec(child, index).routing_columns());
    const int score = (is_routed ? 2 : 0) + (index.is_global ? 0 : 1);
    if (score > best_score) {
      best_index = i;
      best_score = score;
    }
  }
  return best_index;
}

plan::Route MakeRoute(const IndexCodec& codec, const catalog::ForeignKey& key,
                      const expression::ExpressionList& key_values) {
  if (codec.table().is_reference) return {.kind = plan::Route::Kind::kFirst};
  if (!AreAllInKey(key, codec.routing_columns())) return {.kind = plan::Route::Kind::kAll};
  plan::Route route{.kind = plan::Route::Kind::kKeys};
  route.keys.emplace_back();
  for (const catalog::IndexColumn& column : codec.routing_columns()) {
    if (codec.table().columns[column.position].type.id == TypeId::kSet) return {};
    route.keys.back().push_back(key_values[*FindKeyPart(key, column)]);
    route.key_types.push_back(codec.table().columns[column.position].type);
  }
  return route;
}

}  // namespace

StatusOr<std::vector<Row>> ChildRows::TakeBatch(BatchLimit& limit) {
  std::vector<Row> batch;
  for (; next_index_ < size(); ++next_index_) {
    if (buffer_ != nullptr) TL_RETURN_IF_ERROR(buffer_->rows.RestoreRow(next_index_));
    const std::span<Value> row = buffer_ != nullptr ? buffer_->row : rows_[next_index_];
    if (!limit.TryAddRow(GetRowSize(row))) break;
    batch.emplace_back(std::make_move_iterator(row.begin()), std::make_move_iterator(row.end()));
  }
  return batch;
}

StatusOr<std::unique_ptr<const ChildLookup>> ChildLookup::Create(
    const catalog::TablePointer& child, const catalog::ForeignKey& foreign_key,
    std::vector<DataType> key_types, bool is_probe) {
  const auto key_size = static_cast<plan::Slot>(key_types.size());
  plan::Remote remote;
  expression::ExpressionList key_values;
  expression::ExpressionList conditions;
  for (plan::Slot slot = 0; slot < key_size; ++slot) {
    remote.inputs.push_back(slot);
    key_values.push_back(expression::MakeColumn(slot, key_types[slot]));
    const uint32_t position = foreign_key.columns[slot];
    const auto column = expression::MakeColumn(key_size + position, child->columns[position].type);
    TL_ASSIGN_OR_RETURN(conditions.emplace_back(),
                        expression::MakeCall(FunctionId::kEqual, {column, key_values.back()}));
    TL_RETURN_IF_ERROR(AddCurrentEquality(*column, *key_values.back(), &conditions));
  }

  plan::Scan scan{
      .table = child,
      .index = ChooseIndex(*child, foreign_key),
      .filter = expression::MakeConjunction(std::move(conditions)),
      .lock = plan::RowLock{is_probe ? access::LockMode::kShared : access::LockMode::kExclusive}};
  const IndexCodec codec(*child, child->indexes[scan.index]);
  plan::IndexRange& range = scan.ranges.emplace_back();
  for (const catalog::IndexColumn& column : codec.index().columns) {
    const std::optional<uint32_t> part = FindKeyPart(foreign_key, column);
    if (!part) break;
    range.prefix.push_back({key_values[*part]});
  }
  std::vector<DataType> slot_types = std::move(key_types);
  for (uint32_t position = 0; position < child->columns.size(); ++position) {
    slot_types.push_back(child->columns[position].type);
    scan.columns.push_back({position, key_size + position});
    if (!is_probe) remote.outputs.push_back(key_size + position);
  }
  remote.route = MakeRoute(codec, foreign_key, key_values);
  remote.fragment = MakeNode(plan::EachPartition{MakeNode(std::move(scan))});
  if (is_probe) {
    remote.fragment = MakeNode(
        plan::Limit{std::move(remote.fragment), {expression::MakeConstant(Value::Int(1))}});
  }

  auto lookup = std::make_unique<ChildLookup>();
  lookup->returns_locators_ = codec.index().is_global;
  OperatorBuilder builder(std::move(slot_types), {}, &lookup->layout_);
  lookup->root_ = MakeOperator(remote, builder);
  lookup->remote_ = std::move(remote);
  lookup->batched_call_.emplace(lookup->remote_, builder);
  return lookup;
}

StatusOr<ChildRows> ChildLookup::FindRows(RowView key, Frame& frame) const {
  ChildRows children;
  children.buffer_ = std::make_unique<ChildRows::Buffer>(layout_, frame, remote_.outputs);
  ChildRows::Buffer& buffer = *children.buffer_;
  std::ranges::copy(key, buffer.frame.slots().begin());
  TL_RETURN_IF_ERROR(root_->Run(buffer.frame, [&] { return buffer.rows.SaveRow(); }));
  return children;
}

StatusOr<std::vector<std::vector<Row>>> ChildLookup::FindRowsOfKeys(std::span<const Row> keys,
                                                                    Frame& frame,
                                                                    size_t max_size) const {
  Frame lookup_frame(layout_, *frame.statement(), *frame.channel(), /*is_single_call=*/false);
  BatchedCall::Lookups lookups(*batched_call_, lookup_frame);
  std::vector<std::vector<Row>> results;
  // A locking call is not repeatable, so the lookups are numbered like the keys.
  for (const Row& key : keys) {
    std::ranges::copy(key, lookup_frame.slots().begin());
    TL_RETURN_IF_ERROR(lookups.FindOrAddLookup().status());
    if (!lookups.IsCallFull() && &key != &keys.back()) continue;
    TL_RETURN_IF_ERROR(lookups.FetchRows(max_size));
    if (lookups.GetUsedSize() > max_size) return results;
  }
  const RowView row = lookup_frame.slots().subspan(remote_.inputs.size());
  size_t size = 0;
  while (results.size() < keys.size() && size <= max_size) {
    std::vector<Row>& rows = results.emplace_back();
    TL_RETURN_IF_ERROR(lookups.VisitRows(results.size() - 1, [&] {
      size += GetRowSize(row);
      if (size <= max_size) rows.emplace_back(row.begin(), row.end());
      return OkStatus();
    }));
  }
  if (size > max_size) results.clear();
  return results;
}

}  // namespace twinleaf::execution

#include "planner/distribution/stream_operations.h"

#include <algorithm>
#include <cmath>
#include <type_traits>
#include <utility>

namespace twinleaf::planner {
namespace {

constexpr double kLimitedRowCount = 100;
constexpr double kMaxFirstBatchSize = 1024;

// Replaces `node` by its batchable form, and counts its calls. Returns false if it has none.
bool RewriteForBatch(plan::NodePointer& node, size_t& call_count) {
  plan::Node copy = *node;
  std::vector<plan::SortKey> merge_keys;
  const auto rewrite = [&](plan::NodePointer& input) { return RewriteForBatch(input, call_count); };
  // A trial pass would make the calls of a subquery once more.
  const auto is_plain = [](const Expression& value) {
    return value == nullptr || !value->HasAny(expression::kUsesSubqueries);
  };
  const auto visit = [&]<typename Operation>(Operation& operation) {
    if constexpr (std::is_same_v<Operation, plan::Remote>) {
      ++call_count;
      merge_keys = std::exchange(operation.merge_keys, {});
      return !operation.pagination;
    } else if constexpr (std::is_same_v<Operation, plan::Join>) {
      return is_plain(operation.condition) && rewrite(operation.left) && rewrite(operation.right);
    } else if constexpr (std::is_same_v<Operation, plan::Append>) {
      return std::ranges::all_of(operation.inputs, rewrite);
    } else if constexpr (std::is_same_v<Operation, plan::Filter>) {
      return is_plain(operation.condition) && rewrite(operation.input);
    } else if constexpr (std::is_same_v<Operation, plan::Project>) {
      return std::ranges::all_of(operation.computations, is_plain, &plan::Computation::value) &&
             rewrite(operation.input);
    } else if constexpr (requires { operation.input; } &&
                         !std::is_same_v<Operation, plan::Materialize>) {
      return rewrite(operation.input);
    } else {
      return std::is_same_v<Operation, plan::Values>;
    }
  };
  if (!std::visit(visit, copy.operation)) return false;
  node = MakeNode(std::move(copy.operation));
  if (!merge_keys.empty())
    node = MakeNode(plan::Sort{.input = node, .keys = std::move(merge_keys)});
  return true;
}

}  // namespace

void ApplyOrderAndLimit(const std::vector<plan::SortKey>& keys,
                        const std::optional<plan::RowLimit>& limit, Stream& stream,
                        bool is_partial) {
  if (keys.empty() && !limit) return;
  const bool is_split = stream.IsSplit();
  const bool has_sorted_partitions = is_split && stream.is_ordered;
  if (is_split) {
    if (limit && stream.is_ordered) stream.Push(plan::Limit{.limit = *limit, .is_partial = true});
    stream.EndPartition();
    if (keys.empty()) stream.Push(plan::Limit{.limit = *limit, .is_partial = true});
  }
  if (!keys.empty() && !stream.is_ordered) {
    stream.Push(
        plan::Sort{.keys = keys, .top = limit, .has_sorted_partitions = has_sorted_partitions});
  }
  if (is_split) stream.Gather(keys);
  if (!limit) return;
  stream.Push(plan::Limit{.limit = *limit, .is_partial = is_partial});
  stream.row_count = std::min(stream.row_count, kLimitedRowCount);
}

uint32_t GetFirstBatchSize(const Stream& left) {
  return static_cast<uint32_t>(
      std::min(kMaxFirstBatchSize, std::ceil(left.needed_row_count.value_or(0))));
}

plan::NodePointer MakeBatchable(const plan::NodePointer& node) {
  // The operators run once for each call.
  constexpr size_t kMaxCallCount = 6;
  plan::NodePointer result = node;
  size_t call_count = 0;
  return RewriteForBatch(result, call_count) && call_count != 0 && call_count <= kMaxCallCount
             ? result
             : nullptr;
}

void ApplyBatchedJoin(plan::Join::Kind kind, Stream lookup, Stream& left) {
  left.Close();
  lookup.Close();
  left.cost += left.row_count * lookup.cost;
  left.node = MakeNode(plan::Join{.kind = kind,
                                  .left = std::move(left.node),
                                  .right = std::move(lookup.node),
                                  .batched_left_slots = plan::Slots(),
                                  .first_batch_size = GetFirstBatchSize(left)});
}

void ApplyPagination(SlotTable& slots, Stream& stream,
                     const std::optional<plan::RowLimit>& claim_limit) {
  const auto* scan = std::get_if<plan::Scan>(&stream.node->operation);
  if (scan == nullptr || !stream.IsSplit() || !(stream.is_ordered || stream.needed_row_count) ||
      scan->key_slot || (scan->lock && scan->lock->is_acquired)) {
    return;
  }
  const DataType key_type = DataType::Text(kLongTextLength, Collation::kBinary);
  const plan::Pagination pagination{.key = slots.Add(key_type, "index key"),
                                    .previous_key = slots.Add(key_type, "previous index key"),
                                    .page_size = slots.Add(DataType::BigInt(), "page size"),
                                    // Each leaf thread returns a page.
                                    .first_page_size = (GetFirstBatchSize(stream) + 1) / 2,
                                    .claim_limit = claim_limit};
  const std::vector<plan::SortKey> order = {
      {pagination.key, scan->direction == ScanDirection::kBackward}};
  const plan::RowLimit page{slots.MakeReference(pagination.page_size)};

  const bool is_ordered = stream.is_ordered;
  plan::Scan page_scan = *scan;
  page_scan.key_slot = pagination.key;
  page_scan.previous_key = slots.MakeReference(pagination.previous_key);
  stream.node = MakeNode(std::move(page_scan));
  stream.Push(plan::Limit{.limit = page});
  stream.EndPartition();
  stream.Push(plan::Sort{.keys = order, .top = page, .has_sorted_partitions = true});
  stream.Gather(order, pagination);
  stream.is_ordered = is_ordered;
}

}  // namespace twinleaf::planner

#include "planner/distribution/stream_operations.h"

#include <algorithm>
#include <utility>

namespace twinleaf::planner {
namespace {

constexpr double kLimitedRowCount = 100;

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

void ApplyBatchedFilter(plan::Join::Kind kind, Stream lookup, Stream& left) {
  left.Close();
  lookup.Close();
  left.cost += left.row_count * lookup.cost;
  left.node = MakeNode(plan::Join{.kind = kind,
                                  .left = std::move(left.node),
                                  .right = std::move(lookup.node),
                                  .batched_left_slots = plan::Slots()});
}

void ApplyPagination(SlotTable& slots, Stream& stream) {
  const auto* scan = std::get_if<plan::Scan>(&stream.node->operation);
  if (scan == nullptr || !stream.IsSplit() || !stream.is_ordered || scan->key_slot ||
      (scan->lock && scan->lock->is_acquired)) {
    return;
  }
  const DataType key_type = DataType::Text(kLongTextLength, Collation::kBinary);
  const plan::Pagination pagination{.key = slots.Add(key_type, "index key"),
                                    .previous_key = slots.Add(key_type, "previous index key"),
                                    .page_size = slots.Add(DataType::BigInt(), "page size")};
  const std::vector<plan::SortKey> order = {
      {pagination.key, scan->direction == ScanDirection::kBackward}};
  const plan::RowLimit page{slots.MakeReference(pagination.page_size)};

  plan::Scan page_scan = *scan;
  page_scan.key_slot = pagination.key;
  page_scan.previous_key = slots.MakeReference(pagination.previous_key);
  stream.node = MakeNode(std::move(page_scan));
  stream.Push(plan::Limit{.limit = page});
  stream.EndPartition();
  stream.Push(plan::Sort{.keys = order, .top = page, .has_sorted_partitions = true});
  stream.Gather(order, pagination);
  stream.is_ordered = true;
}

}  // namespace twinleaf::planner

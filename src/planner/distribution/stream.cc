#include "planner/distribution/stream.h"

#include <algorithm>

#include "optimizer/access_path/key_ranges.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;

// Up to this cost a fragment runs on a leaf's event loop.
constexpr double kMaxShortCost = 5e4;

// Bounds the work on a statement with very many equalities.
constexpr size_t kMaxEqualValueCount = 128;

bool Contains(const ExpressionList& values, const Expression& value) {
  return std::ranges::any_of(values,
                             [&](const Expression& other) { return IsSameValue(value, other); });
}

}  // namespace

Stream Stream::MakeSingleRow() {
  return {.node = MakeNode(plan::Values{.rows = std::vector<ExpressionList>(1)})};
}

bool Stream::IsPartitionedBy(const plan::Slots& keys) const {
  if (!IsSplit()) return true;
  if (keys.empty()) return false;
  for (size_t i = 0; i < partition_key.size(); ++i) {
    if (std::ranges::none_of(partition_key[i], [&](const Expression& value) {
          return !ReadsAny(value, produced_slots) ||
                 (IsColumn(value) && HaveSameKeyEncoding(value->type(), route.key_types[i]) &&
                  std::ranges::find(keys, value->index()) != keys.end());
        })) {
      return false;
    }
  }
  return !partition_key.empty();
}

bool Stream::IsColocatedWith(const Stream& other) const {
  if (!is_open || !other.is_open ||
      std::ranges::any_of(other.bindings, [&](const plan::Computation& binding) {
        return ReadsAny(binding.value, produced_slots);
      })) {
    return false;
  }
  if ((reads_snapshot || other.reads_snapshot) && (reads_latest_rows || other.reads_latest_rows)) {
    return false;
  }
  if (other.IsReplicated() || (route.IsUnsharded() && other.route.IsUnsharded())) return true;
  if (partition_key.empty() || partition_key.size() != other.partition_key.size()) return false;
  for (size_t i = 0; i < partition_key.size(); ++i) {
    if (!HaveSameKeyEncoding(route.key_types[i], other.route.key_types[i]) ||
        std::ranges::none_of(other.partition_key[i], [&](const Expression& value) {
          return Contains(partition_key[i], value);
        })) {
      return false;
    }
  }
  return true;
}

void Stream::AddEqualities(const ExpressionList& conjuncts) {
  for (const Expression& conjunct : conjuncts) {
    if (!conjunct->IsCall(FunctionId::kEqual) ||
        conjunct->HasAny(expression::kVolatile | expression::kUsesSubqueries |
                         expression::kNeedsSession)) {
      continue;
    }
    for (size_t i = 0; i < partition_key.size(); ++i) {
      for (size_t side = 0; side < 2 && partition_key[i].size() < kMaxEqualValueCount; ++side) {
        const Expression& column = conjunct->arguments()[side];
        const Expression& value = conjunct->arguments()[1 - side];
        if (IsColumn(column) && HaveSameKeyEncoding(column->type(), route.key_types[i]) &&
            Contains(partition_key[i], column) && !Contains(partition_key[i], value) &&
            optimizer::CanCompareByKey(column, value, /*is_range=*/false) &&
            !(IsSplit() && optimizer::MayEqualSeveralKeys(value->type(), column->type()))) {
          partition_key[i].push_back(value);
        }
      }
    }
  }
}

void Stream::Absorb(const Stream& other) {
  reads_snapshot |= other.reads_snapshot;
  has_long_scan |= other.has_long_scan;
  reads_latest_rows |= other.reads_latest_rows;
  for (const plan::Computation& binding : other.bindings) {
    if (std::ranges::find(bindings, binding.slot, &plan::Computation::slot) == bindings.end()) {
      bindings.push_back(binding);
    }
  }
}

void Stream::EndPartition() {
  Push(plan::EachPartition{});
  if (IsSplit()) is_ordered = false;
}

void Stream::Gather(std::vector<plan::SortKey> merge_keys,
                    std::optional<plan::Pagination> pagination) {
  node = MakeNode(plan::Remote{.fragment = std::move(node),
                               .bindings = std::exchange(bindings, {}),
                               .route = std::exchange(route, {}),
                               .merge_keys = std::move(merge_keys),
                               .is_short = cost <= kMaxShortCost && !has_long_scan,
                               .pagination = std::move(pagination)});
  is_open = false;
  partition_key.clear();
}

void Stream::Close() {
  if (!is_open) return;
  EndPartition();
  Gather();
}

}  // namespace twinleaf::planner

#include "execution/operators/interval_routing.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <variant>

#include "execution/operators/key_intervals.h"

namespace twinleaf::execution {
namespace {

using expression::FunctionId;

// Returns the member of `node` that its rows start from, or null. A partition in which that input
// has no rows contributes nothing to the result of a fragment.
template <typename Node>
auto* FindDrivingInput(Node& node) {
  using Pointer =
      std::conditional_t<std::is_const_v<Node>, const plan::NodePointer*, plan::NodePointer*>;
  return std::visit(
      [](auto& operation) -> Pointer {
        if constexpr (requires { operation.has_default_row; }) {
          return operation.has_default_row ? nullptr : &operation.input;
        } else if constexpr (requires { operation.input; }) {
          return &operation.input;
        } else if constexpr (requires { operation.left; }) {
          return &operation.left;
        } else {
          return nullptr;
        }
      },
      node.operation);
}

const plan::Scan* FindDrivingScan(const plan::Node& node) {
  const plan::NodePointer* input = FindDrivingInput(node);
  return input != nullptr ? FindDrivingScan(**input) : std::get_if<plan::Scan>(&node.operation);
}

plan::NodePointer ReplaceDrivingScan(plan::Node node, plan::Scan scan) {
  if (plan::NodePointer* input = FindDrivingInput(node)) {
    *input = ReplaceDrivingScan(**input, std::move(scan));
  } else {
    node.operation = std::move(scan);
  }
  return std::make_shared<const plan::Node>(std::move(node));
}

using plan::IsEqualityOfKeys;

// Returns the value that `range` of `scan` requires `tested` to equal in full, or null.
const expression::Expression* FindKeyValue(const expression::Expression& tested,
                                           const plan::IndexRange& range, const plan::Scan& scan) {
  const auto column = std::ranges::find(scan.columns, tested.index(), &plan::ColumnSlot::slot);
  if (tested.kind() != expression::ExpressionKind::kColumn || column == scan.columns.end()) {
    return nullptr;
  }
  const std::vector<catalog::IndexColumn> key_columns =
      plan::GetKeyColumns(*scan.table, scan.table->indexes[scan.index]);
  const auto parts = std::span(key_columns).first(range.prefix.size());
  const auto part = std::ranges::find(parts, column->column, &catalog::IndexColumn::position);
  if (part == parts.end() || part->prefix_length != 0) return nullptr;
  const plan::KeyValue& key = range.prefix[part - parts.begin()];
  return !key.matches_null && IsEqualityOfKeys(tested.type(), key.value->type()) ? key.value.get()
                                                                                 : nullptr;
}

// Returns whether `condition` consists of the equalities that `range` was derived from.
bool IsImpliedByRange(const expression::Expression& condition, const plan::IndexRange& range,
                      const plan::Scan& scan) {
  const expression::ExpressionList& arguments = condition.arguments();
  if (condition.IsCall(FunctionId::kAnd)) {
    return std::ranges::all_of(
        arguments, [&](const auto& term) { return IsImpliedByRange(*term, range, scan); });
  }
  return condition.IsCall(FunctionId::kEqual) &&
         (FindKeyValue(*arguments[0], range, scan) == arguments[1].get() ||
          FindKeyValue(*arguments[1], range, scan) == arguments[0].get());
}

// Returns whether `conjunct` is a list of keys, with IN or OR, that every entry in the ranges of
// `scan` satisfies.
bool IsImpliedByRanges(const expression::Expression& conjunct, const plan::Scan& scan) {
  const expression::ExpressionList& arguments = conjunct.arguments();
  if (conjunct.IsCall(FunctionId::kOr)) {
    return std::ranges::equal(arguments, scan.ranges,
                              [&](const auto& term, const plan::IndexRange& range) {
                                return IsImpliedByRange(*term, range, scan);
                              });
  }
  if (!conjunct.IsCall(FunctionId::kIn)) return false;
  absl::flat_hash_set<const expression::Expression*> items;
  for (const plan::Expression& item : std::span(arguments).subspan(1)) {
    if (!IsEqualityOfKeys(arguments[0]->type(), item->type())) return false;
    items.insert(item.get());
  }
  return std::ranges::all_of(scan.ranges, [&](const plan::IndexRange& range) {
    return items.contains(FindKeyValue(*arguments[0], range, scan));
  });
}

}  // namespace

std::unique_ptr<IntervalRouter> IntervalRouter::Create(const plan::Remote& remote) {
  if (!remote.route.SpansPartitions()) return nullptr;
  const plan::Scan* scan = FindDrivingScan(*remote.fragment);
  if (scan == nullptr || !AreRangesConstant(scan->ranges) ||
      !CanRouteRanges(IndexCodec(*scan->table, scan->table->indexes[scan->index]), scan->ranges)) {
    return nullptr;
  }
  plan::Scan routed = *scan;
  routed.ranges.clear();
  routed.has_routed_intervals = true;
  // A row can leave the ranges of a secondary index while the scan waits for its lock, and an
  // alternative can find rows outside the ranges.
  if ((!scan->lock || scan->index == 0) && scan->alternatives.empty()) {
    expression::ExpressionList conjuncts = expression::SplitConjunction(scan->filter);
    std::erase_if(conjuncts, [&](const auto& item) { return IsImpliedByRanges(*item, *scan); });
    routed.filter = expression::MakeConjunction(std::move(conjuncts));
  }
  return std::unique_ptr<IntervalRouter>(
      new IntervalRouter(*scan, ReplaceDrivingScan(*remote.fragment, std::move(routed))));
}

StatusOr<bool> IntervalRouter::Route(Frame& frame, Targets* targets, std::string* arguments) const {
  KeyIntervals intervals;
  TL_ASSIGN_OR_RETURN(const bool is_routed,
                      EvaluateRoutedRanges(codec_, scan_.ranges, frame, &intervals));
  if (!is_routed) return false;
  if (scan_.direction == ScanDirection::kBackward) std::ranges::reverse(intervals);
  // `*arguments` grows in this loop, so the views are made afterwards.
  absl::InlinedVector<size_t, 32> offsets;
  ByteWriter writer(arguments);
  for (const KeyInterval& interval : intervals) {
    if (targets->empty() || targets->back().partition != interval.partition) {
      targets->push_back({interval.partition.value_or(0)});
      offsets.push_back(arguments->size());
    }
    writer.WriteString(interval.range.begin);
    writer.WriteString(interval.range.end);
  }
  offsets.push_back(arguments->size());
  for (size_t i = 0; i < targets->size(); ++i) {
    (*targets)[i].arguments =
        std::string_view(*arguments).substr(offsets[i], offsets[i + 1] - offsets[i]);
  }
  if (scan_.direction == ScanDirection::kBackward) std::ranges::reverse(*targets);
  if (targets->empty()) targets->push_back({frame.channel()->session().ChooseAvailablePartition()});
  return true;
}

}  // namespace twinleaf::execution

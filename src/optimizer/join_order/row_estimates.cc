#include "optimizer/join_order/row_estimates.h"

#include <algorithm>

#include "expression/call_cost.h"

namespace twinleaf::optimizer {

bool CanBeJoinedNext(const Source& source, const SlotSet& unread_slots) {
  return source.kind != Source::Kind::kOuterJoin &&
         Intersect(source.earlier_slots, unread_slots).empty();
}

ExpressionList FindUsableConjuncts(const ExpressionList& conjuncts, const SlotSet& unread_slots) {
  ExpressionList usable;
  for (const Expression& conjunct : conjuncts) {
    if (!ReadsAny(conjunct, unread_slots)) usable.push_back(conjunct);
  }
  return usable;
}

bool HasAtMostOneRow(const LogicalQuery& query, RowView parameters) {
  if (query.is_grouped && query.group_keys.empty()) return true;
  if (!query.limit) return false;
  expression::EvaluationContext evaluation;
  evaluation.parameters = parameters;
  Int128 row_count = 0;
  for (const Expression& term : {query.limit->count, query.limit->offset}) {
    if (term == nullptr) continue;
    Value value;
    if ((parameters.empty() && term->HasAny(expression::kUsesParameters)) ||
        !EvaluateIfShort(*term, evaluation, &value).ok() || value.is_null()) {
      return false;
    }
    row_count += std::clamp<Int128>(ConvertToInteger(value), 0, 2);
  }
  return row_count <= 1;
}

double EstimateGroupRows(const JoinGroup& group) {
  double rows = group.sources.empty() ? 1 : kTableRowCount;
  const SlotSet slots = group.GetSlots();
  for (const SourcePointer& source : group.sources) {
    const SlotSet others = Subtract(slots, source->slots);
    rows = std::min(rows, EstimateRows(*source, FindUsableConjuncts(group.conditions, others), {}));
  }
  return rows;
}

double EstimateRows(const Source& source, const ExpressionList& conjuncts,
                    const OrderRequest& order) {
  constexpr double kLimitedRowCount = 100;
  double rows = source.kind == Source::Kind::kJsonTable ? kJsonTableRowCount : kTableRowCount;
  if (source.kind == Source::Kind::kTable) {
    const AccessPath path = ChooseAccessPath(source, conjuncts, order);
    return path.is_ordered && order.has_limit ? std::max(1.0, path.row_count / kLimitedRowCount)
                                              : path.row_count;
  }
  if (source.kind == Source::Kind::kDerived) {
    const LogicalQuery& query = *source.query;
    if (query.is_grouped && query.group_keys.empty()) return 1;
    rows = EstimateGroupRows(query.from);
    if (query.limit) rows = std::min(rows, kLimitedRowCount);
  }
  return std::max(1.0, rows * EstimateSelectivity(conjuncts, source.slots));
}

}  // namespace twinleaf::optimizer

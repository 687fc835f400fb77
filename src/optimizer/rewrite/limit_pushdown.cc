#include "optimizer/rewrite/limit_pushdown.h"

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>

#include "logical/traversal.h"

namespace twinleaf::optimizer {
namespace {

// Returns a limit without an offset that includes all rows of `limit`.
StatusOr<plan::RowLimit> IncludeSkippedRows(const plan::RowLimit& limit) {
  using expression::FunctionId;
  using expression::MakeCall;
  if (limit.offset == nullptr) return plan::RowLimit{limit.count};
  // A count can be the highest integer, and no table has this many rows.
  const Expression max_row_count =
      expression::MakeConstant(Value::Int(std::numeric_limits<int64_t>::max() / 2));
  ExpressionList terms;
  for (const Expression& term : {limit.count, limit.offset}) {
    TL_ASSIGN_OR_RETURN(const Expression bounded,
                        MakeCall(FunctionId::kLeast, {term, max_row_count}));
    terms.push_back(expression::MakeCast(bounded, DataType::BigInt(/*is_unsigned=*/true)));
  }
  TL_ASSIGN_OR_RETURN(Expression sum, MakeCall(FunctionId::kAdd, std::move(terms)));
  return plan::RowLimit{std::move(sum)};
}

bool TakesFirstRowsOfOneSource(const LogicalQuery& query) {
  return query.limit && query.from.sources.size() == 1 && query.from.conditions.empty() &&
         !query.is_grouped && !query.having && query.windows.empty() && !query.is_distinct &&
         query.order.empty() && !query.from.sources[0]->is_read_once;
}

void PushLimit(const LogicalQuery& query) {
  if (!TakesFirstRowsOfOneSource(query)) return;
  const StatusOr<plan::RowLimit> limit = IncludeSkippedRows(*query.limit);
  if (!limit.ok()) return;
  const auto add_limit = [&](LogicalQuery& inner) {
    if (inner.limit || inner.counting_limit) return;
    inner.limit = *limit;
    PushLimit(inner);
  };
  const Source& source = *query.from.sources[0];
  if (source.kind == Source::Kind::kDerived) add_limit(*source.query);
  if (source.kind != Source::Kind::kAppend) return;
  for (const Branch& branch : source.branches) add_limit(*branch.query);
}

}  // namespace

void PushLimitsIntoDerivedTables(const LogicalQuery& root, const LogicalStatement& statement) {
  // A limit would change which rows are locked, and how often these expressions are evaluated.
  if (statement.default_lock || statement.volatile_call_count != 0 || statement.assigns_variables ||
      std::ranges::any_of(ListTables(root),
                          [](const Source* table) { return table->lock.has_value(); })) {
    return;
  }
  PushLimit(root);
  for (const LogicalQuery* block : ListNestedBlocks(root)) PushLimit(*block);
}

}  // namespace twinleaf::optimizer

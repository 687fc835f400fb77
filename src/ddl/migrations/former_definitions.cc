#include "ddl/migrations/former_definitions.h"

#include <string_view>

#include "base/errors.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/table_validator.h"
#include "expression/settings_dependence.h"

namespace twinleaf::ddl {
namespace {

using expression::ExpressionPtr;

// Validation reports an expression that cannot be bound.
bool CallsFromUnixtime(std::string_view text, const catalog::Table& table) {
  const StatusOr<ExpressionPtr> value = BindStoredExpression(text, table);
  return value.ok() && (*value)->HasAny(expression::kUsesStatementTime) &&
         expression::IsAllowedInDefinition(**value);
}

// In release 0.4.0, a part of a text has the length of the whole text.
ExpressionPtr ReplaceSubstrings(const ExpressionPtr& root) {
  using enum expression::FunctionId;
  const auto replace = [](const ExpressionPtr& node) {
    return node->IsCall({kLeft, kRight, kSubstring}) ? ReplaceSubstrings(node->arguments()[0])
                                                     : nullptr;
  };
  return expression::Rewrite(root, replace).value_or(root);
}

bool ExceedsKeySize(const DataType& type) {
  return type.id == TypeId::kText ||
         (type.IsString() &&
          uint64_t{type.length} * GetCollationInfo(type.collation).max_bytes_per_character >
              kMaxKeySize);
}

bool NeedsSubstringLength(const catalog::Column& column, const catalog::Table& table) {
  if (!column.IsIndexExpression() || ExceedsKeySize(column.type)) return false;
  const StatusOr<ExpressionPtr> value = BindStoredExpression(*column.default_expression, table);
  return value.ok() && ExceedsKeySize(ReplaceSubstrings(*value)->type());
}

}  // namespace

Status CheckFormerReleaseAccepts(const catalog::Table& table, ClusterVersion active_version) {
  if (active_version >= cluster_version::kSafetyFixes || table.is_temporary) return OkStatus();
  bool calls_from_unixtime = false;
  for (const catalog::Column& column : table.columns) {
    if (!column.IsGenerated()) continue;
    if (NeedsSubstringLength(column, table))
      return MakeUnsupportedError("an index on a part of a long text before FINALIZE UPGRADE");
    calls_from_unixtime |= CallsFromUnixtime(*column.default_expression, table);
  }
  for (const catalog::CheckConstraint& check : table.checks)
    calls_from_unixtime |= CallsFromUnixtime(check.expression, table);
  return calls_from_unixtime
             ? MakeUnsupportedError("FROM_UNIXTIME() in a definition before FINALIZE UPGRADE")
             : OkStatus();
}

}  // namespace twinleaf::ddl

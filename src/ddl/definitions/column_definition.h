#ifndef TWINLEAF_DDL_DEFINITIONS_COLUMN_DEFINITION_H_
#define TWINLEAF_DDL_DEFINITIONS_COLUMN_DEFINITION_H_

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "catalog/table.h"
#include "expression/evaluation_context.h"
#include "expression/expression.h"
#include "sql/ast_ddl.h"

// Turns the definitions of columns into their catalog form. `evaluation` holds the session's time
// zone and the statement's time, and is strict.
namespace twinleaf::ddl {

// Returns the name of the collation that `options` select, or `fallback` if they select none.
StatusOr<std::string> ResolveCollationName(const sql::CharacterSetOptions& options,
                                           std::string_view fallback);

// Returns a column of `table` that has neither an id nor a sequence yet.
StatusOr<catalog::Column> BuildColumn(const sql::ColumnDefinition& definition,
                                      const catalog::Table& table,
                                      expression::EvaluationContext& evaluation);

// Gives `column` the default of `definition`, which may have none. A literal without parentheses is
// converted to the column's type and stored in its canonical text.
Status SetDefault(const sql::ColumnDefinition& definition, catalog::Column& column,
                  expression::EvaluationContext& evaluation);

// Fails unless the default of `column`, if any, can be bound in `table`. A literal must also fit
// the column's character set.
Status ValidateDefault(const catalog::Column& column, const catalog::Table& table);

// Returns the Column::initial_value of `column`, which is being added to `table`, or nothing if
// its default has to be computed for each row.
StatusOr<std::optional<std::string>> ComputeInitialValue(const catalog::Column& column,
                                                         const catalog::Table& table,
                                                         expression::EvaluationContext& evaluation);

// Binds the stored text of a default, check or generation expression of `table`.
StatusOr<expression::ExpressionPtr> BindStoredExpression(std::string_view text,
                                                         const catalog::Table& table);

// Returns the name that the user gave a column. While it is hidden, it has an internal name.
std::string_view GetDeclaredName(const catalog::Column& column);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_COLUMN_DEFINITION_H_

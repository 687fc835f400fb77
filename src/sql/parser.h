#ifndef TWINLEAF_SQL_PARSER_H_
#define TWINLEAF_SQL_PARSER_H_

#include <cstddef>
#include <string_view>

#include "base/status.h"
#include "sql/ast.h"
#include "sql/dialect.h"
#include "sql/normalizer.h"

// Errors: errors::kSyntax with MySQL's "near '...' at line N"; errors::kUnsupported for valid MySQL
// that Twinleaf lacks; errors::kNestingTooDeep past the limits below.
namespace twinleaf::sql {

// The limits bound the stack of every recursion over a syntax tree. An operator adds 1 to a tree's
// height and a query adds 4; AND, OR and UNION chains and lists of any length count once.
inline constexpr int kMaxTreeHeight = 256;
inline constexpr int kMaxJoinedTables = 61;
// In bytes. MySQL's longest identifier, an alias, has 256 characters.
inline constexpr size_t kMaxIdentifierSize = 1024;
// Of the statement that creates a stored program, in bytes.
inline constexpr size_t kMaxProgramSize = size_t{256} << 10;

struct ParseOptions {
  Dialect dialect;
  bool allows_parameters = false;  // Whether `?` is accepted, as in a prepared statement.
  size_t max_identifier_size = kMaxIdentifierSize;
  // The name of the collation of those variables of a stored program whose type names none.
  std::string_view variable_collation = {};
};

// Parses `text`, which holds one statement and optionally semicolons after it.
StatusOr<Statement> ParseStatement(std::string_view text, const ParseOptions& options = {});

// Parses the first statement of `*text`, and advances `*text` to the next statement or makes it
// empty if there is none.
StatusOr<Statement> ParseNextStatement(std::string_view* text, const ParseOptions& options = {});

// Parses the statement that Normalize() accepted, with `normalized.literals[i]` as parameter i.
// If one of them is not an expression, the result has no parameters: when parameter_count differs
// from normalized.literals.size(), its plan must not be cached under `normalized.key`.
StatusOr<Statement> ParseNormalized(std::string_view text, Dialect dialect,
                                    const NormalizedStatement& normalized);

// Parse the stored text of a default or a check, and of a view. See sql/formatter.h.
StatusOr<ExpressionPointer> ParseExpression(std::string_view text);
StatusOr<QueryPointer> ParseQuery(std::string_view text);

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_PARSER_H_

#ifndef TWINLEAF_SQL_AST_QUERY_H_
#define TWINLEAF_SQL_AST_QUERY_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/ast_expression.h"

// Queries and the statements that change rows.
namespace twinleaf::sql {

struct TableName {
  bool operator==(const TableName&) const = default;

  std::string database;
  std::string name;
};

struct IndexHint {
  enum class Kind : uint8_t { kUse, kForce, kIgnore };

  Kind kind = Kind::kUse;
  std::vector<std::string> indexes;
};

// A comma and CROSS JOIN are kInner without a condition.
enum class JoinKind : uint8_t { kInner, kLeft, kRight };

// A column of JSON_TABLE(), or a path with the `columns` of each of its matches.
struct JsonTableColumn {
  // ON EMPTY or ON ERROR. Without either member, it is NULL.
  struct Response {
    bool is_error = false;
    std::optional<std::string> default_text = {};
  };

  std::string name = {};
  std::optional<std::string> path = {};  // None for FOR ORDINALITY.
  std::vector<JsonTableColumn> columns = {};
  TypeName type = {};
  bool is_exists = false;
  Response on_empty = {};
  Response on_error = {};
};

struct TableReference;
using TableReferencePointer = std::shared_ptr<const TableReference>;

struct TableReference {
  enum class Kind : uint8_t {
    kTable,      // `table` (a table, view or common table), `alias`, `index_hints`.
    kDerived,    // `query`, `alias`, and optionally new names in `columns`.
    kJsonTable,  // `document`, `json_table`, `alias`.
    kJoin,  // `left`, `right`, and `condition`, USING (`columns`), `is_natural` or none of them.
  };

  Kind kind = Kind::kTable;
  TableName table;
  std::string alias;
  std::vector<IndexHint> index_hints;
  QueryPointer query;
  std::vector<std::string> columns;
  bool is_lateral = false;
  ExpressionPointer document;
  std::shared_ptr<const JsonTableColumn> json_table;
  JoinKind join_kind = JoinKind::kInner;
  bool is_natural = false;
  bool is_straight = false;  // STRAIGHT_JOIN: read `left` first.
  TableReferencePointer left;
  TableReferencePointer right;
  ExpressionPointer condition;
};

struct SelectItem {
  ExpressionPointer expression;
  // The name of the result column: the alias, or else the name that MySQL derives from the text.
  std::string name;
  bool has_alias = false;
};

struct NamedWindow {
  std::string name;
  WindowSpecification specification;
};

struct Select {
  bool is_distinct = false;
  std::vector<SelectItem> items;
  TableReferencePointer from;  // Null without FROM and for FROM DUAL.
  ExpressionPointer where;
  ExpressionList group_by;  // A bare kInteger literal is a select-list position.
  bool with_rollup = false;
  ExpressionPointer having;
  std::vector<NamedWindow> windows;
};

struct SetOperation {
  enum class Kind : uint8_t { kUnion, kIntersect, kExcept };

  Kind kind = Kind::kUnion;
  bool is_all = false;
  // Two or more, combined from the left. A chain of the same operation is one node.
  std::vector<QueryPointer> operands;
};

struct CommonTable {
  std::string name;
  std::vector<std::string> columns;
  QueryPointer query;
};

struct WithClause {
  bool is_recursive = false;
  std::vector<CommonTable> tables;
};

// Each is an integer literal, a parameter or null.
struct Limit {
  ExpressionPointer count;
  ExpressionPointer offset;
};

struct LockingClause {
  enum class Mode : uint8_t { kNone, kShare, kUpdate };
  enum class Wait : uint8_t { kWait, kNoWait, kSkipLocked };

  Mode mode = Mode::kNone;
  Wait wait = Wait::kWait;
  std::vector<std::string> tables;  // OF tables; empty means all.
};

struct Query {
  WithClause with;
  // A QueryPointer is a parenthesized query that has clauses both inside and outside.
  std::variant<Select, SetOperation, QueryPointer> body;
  std::vector<OrderItem> order_by;
  Limit limit;
  LockingClause locking;
};

struct SelectStatement {
  QueryPointer query;
  std::vector<std::string> into_variables;  // INTO @a, @b, in lower case.
  uint64_t max_execution_time_ms = 0;       // From the MAX_EXECUTION_TIME hint.
  bool counts_found_rows = false;           // SQL_CALC_FOUND_ROWS
  // The same variables as nodes. In a stored program, they can be its own.
  ExpressionList into_targets = {};
};

struct Assignment {
  ExpressionPointer column;  // A kColumn node.
  ExpressionPointer value;   // Can be kDefault.
};

// INSERT and REPLACE. The SET form becomes `columns` and one row.
struct InsertStatement {
  bool is_replace = false;
  bool is_ignore = false;
  TableName table;
  std::vector<std::string> columns;  // Empty means all columns.
  std::vector<ExpressionList> rows;  // A row can be empty; a value can be kDefault.
  QueryPointer query;                // Instead of `rows`.
  std::string row_alias;             // VALUES (...) AS row_alias (column_aliases)
  std::vector<std::string> column_aliases;
  std::vector<Assignment> on_duplicate_key_update;
};

struct UpdateStatement {
  WithClause with;
  bool is_ignore = false;
  TableReferencePointer tables;
  std::vector<Assignment> assignments;
  ExpressionPointer where;
  std::vector<OrderItem> order_by;
  Limit limit;
};

struct DeleteStatement {
  WithClause with;
  bool is_ignore = false;
  // The tables or aliases of `tables` to delete from. Empty in the single-table form.
  std::vector<TableName> targets;
  TableReferencePointer tables;
  ExpressionPointer where;
  std::vector<OrderItem> order_by;
  Limit limit;
};

struct LoadDataStatement {
  bool is_local = false;
  std::string file_name;
  bool is_replace = false;
  bool is_ignore = false;
  TableName table;
  std::string character_set;
  std::string field_terminator = "\t";
  std::string enclosure;
  std::string escape = "\\";
  std::string line_prefix;
  std::string line_terminator = "\n";
  uint64_t ignored_line_count = 0;
  ExpressionList fields;  // kColumn or kUserVariable nodes. Empty means all columns.
  std::vector<Assignment> assignments;
};

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_AST_QUERY_H_

#ifndef TWINLEAF_SQL_AST_EXPRESSION_H_
#define TWINLEAF_SQL_AST_EXPRESSION_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

// The syntax tree. Nodes are immutable and shared, own their strings, and keep identifiers as
// written, without quotes. A null pointer or an empty string means that a clause is absent.
namespace twinleaf::sql {

struct Expression;
struct Query;
using ExpressionPointer = std::shared_ptr<const Expression>;
using ExpressionList = std::vector<ExpressionPointer>;
using QueryPointer = std::shared_ptr<const Query>;

// The comments describe the text that goes with each kind. Numbers have no sign.
enum class LiteralKind : uint8_t {
  kNull,
  kBoolean,          // "1" or "0".
  kInteger,          // Digits, below 2^63.
  kUnsignedInteger,  // Digits, from 2^63 and below 2^64.
  kDecimal,          // Digits with a point, or an integer from 2^64.
  kDouble,           // A number with an exponent.
  kString,           // The bytes, with escape sequences decoded.
  kBinaryString,     // _binary'...': the bytes.
  kHexadecimal,      // X'..', 0x.., B'..' or 0b..: the bytes. A number in a numeric context.
  kDate,             // DATE '...': the string.
  kTime,             // TIME '...': the string.
  kTimestamp,        // TIMESTAMP '...': the string.
};

// A column type or the target of a cast.
struct TypeName {
  // Synonyms are resolved: BOOL is TINYINT(1), NUMERIC is DECIMAL, SIGNED is BIGINT, and so on.
  enum class Kind : uint8_t {
    kTinyInt,
    kSmallInt,
    kMediumInt,
    kInt,
    kBigInt,
    kDecimal,
    kFloat,
    kDouble,
    kBit,
    kChar,
    kVarChar,
    kTinyText,
    kText,
    kMediumText,
    kLongText,
    kBinary,
    kVarBinary,
    kTinyBlob,
    kBlob,
    kMediumBlob,
    kLongBlob,
    kDate,
    kTime,
    kDateTime,
    kTimestamp,
    kYear,
    kEnum,
    kSet,
    kJson,
  };

  Kind kind = Kind::kInt;
  // The first number in parentheses: length, display width, precision or fractional digits.
  std::optional<uint32_t> length;
  std::optional<uint32_t> scale;
  bool is_unsigned = false;
  std::string character_set;         // Lower case.
  std::string collation;             // Lower case.
  std::vector<std::string> members;  // Of ENUM and SET.
};

enum class Operator : uint8_t {
  // One argument.
  kNegate,
  kBitNot,
  kNot,
  kIsNull,
  kIsTrue,
  kIsFalse,
  // Two arguments.
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kIntegerDivide,
  kModulo,
  kBitAnd,
  kBitOr,
  kBitXor,
  kShiftLeft,
  kShiftRight,
  kXor,
  kEqual,
  kNullSafeEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kRegexp,
  // Two or more arguments: a chain is one node.
  kAnd,
  kOr,
  kLike,     // Value, pattern, and optionally the escape character.
  kBetween,  // Value, lower bound, upper bound.
  kIn,       // Value, then the list.
};

struct OrderItem {
  ExpressionPointer expression;  // A bare kInteger literal is a select-list position.
  bool is_descending = false;
};

struct FrameBound {
  enum class Kind : uint8_t {
    kUnboundedPreceding,
    kPreceding,
    kCurrentRow,
    kFollowing,
    kUnboundedFollowing,
  };

  Kind kind = Kind::kCurrentRow;
  ExpressionPointer offset;  // For kPreceding and kFollowing.
  std::string unit;          // Set if `offset` is an INTERVAL.
};

struct WindowFrame {
  bool is_range = false;  // RANGE instead of ROWS.
  FrameBound start;
  FrameBound end;
};

struct WindowSpecification {
  std::string base_name;  // The named window that it extends. `OVER w` sets only this.
  ExpressionList partition_by;
  std::vector<OrderItem> order_by;
  std::optional<WindowFrame> frame;
};

enum class VariableScope : uint8_t { kDefault, kSession, kGlobal };

// Special syntax becomes an ordinary node:
//   a NOT IN/LIKE/BETWEEN/REGEXP b, a IS NOT x   kNot over the positive form
//   a IN (query)                                 kQuantified, kEqual, ANY
//   +a, (a)                                      a
//   BINARY a, CONVERT(a, type)                   kCast
//   CONVERT(a USING charset)                     kCast to CHAR with that character set
//   a || b with PIPES_AS_CONCAT                  concat(a, b)
//   a + INTERVAL n unit, DATE_ADD, ADDDATE       date_add(a, n) with `text` = unit; also date_sub
//   TIMESTAMPADD(unit, n, a)                     date_add(a, n) with `text` = unit
//   EXTRACT(unit FROM a)                         extract(a) with `text` = unit
//   TIMESTAMPDIFF(unit, a, b)                    timestampdiff(a, b) with `text` = unit
//   SUBSTRING(a FROM b FOR c), POSITION(a IN b)  substring(a, b, c), locate(a, b)
//   TRIM([BOTH|LEADING|TRAILING] [b] FROM a)     trim(a[, b]), ltrim(a[, b]), rtrim(a[, b])
//   a -> path, a ->> path                        json_extract, json_unquote(json_extract)
//   MATCH (a, b) AGAINST (s [IN BOOLEAN MODE])   match(a, b, s) [with `text` = "boolean"]
//   CURRENT_TIMESTAMP, LOCALTIME[STAMP]          now(); CURRENT_DATE curdate(), CURRENT_TIME
//   curtime() CURRENT_USER, UTC_DATE, ...                  a call without arguments COUNT(*)
//   count() without arguments GROUP_CONCAT(... SEPARATOR s)                group_concat(...) with
//   `text` = s, by default ","
// Units are in lower case, such as "day" or "hour_minute".
struct Expression {
  enum class Kind : uint8_t {
    kLiteral,         // `literal_kind`, `text`; `name` is the character set introducer, if any.
    kParameter,       // `parameter_index`, from 0; `literal_kind` if it was extracted.
    kColumn,          // `database`.`table`.`name`
    kStar,            // `database`.`table`.*, only as a select item.
    kDefault,         // DEFAULT as a value, or DEFAULT(column) with the column as argument.
    kInsertedValue,   // VALUES(column) in ON DUPLICATE KEY UPDATE, with the column as argument.
    kUserVariable,    // @`name`, in lower case.
    kAssignVariable,  // @`name` := argument.
    kSystemVariable,  // @@`scope`.`name`, in lower case.
    kOperator,        // `op`, `arguments`.
    // A scalar, aggregate or window function: `name` in lower case, `arguments`, `is_distinct`,
    // `order_by`, `window`, `text`. A stored function can have a `database`.
    kFunction,
    // `arguments`: the operand if `has_operand`, pairs of WHEN and THEN, then ELSE, which is a
    // NULL literal unless `has_else`.
    kCase,
    kCast,        // One argument, `type`.
    kCollate,     // One argument, `name` in lower case.
    kRow,         // Two or more `arguments`.
    kSubquery,    // `query` as a scalar or a row.
    kExists,      // `query`.
    kQuantified,  // argument `op` ANY (`query`), or ALL if `is_all`.
  };

  Kind kind = Kind::kLiteral;
  LiteralKind literal_kind = LiteralKind::kNull;
  Operator op = Operator::kEqual;
  VariableScope scope = VariableScope::kDefault;
  bool is_distinct = false;
  bool is_all = false;
  bool has_operand = false;
  bool has_else = false;
  uint16_t height = 1;  // Of the tree below this node, subqueries included.
  uint32_t parameter_index = 0;
  // Set in a kParameter node that is a variable of a stored program: its index in
  // Program::variables. The node then has its `name`, its `type`, and in `text` the collation of a
  // type that names none.
  std::optional<uint32_t> variable_slot;
  std::string text;
  std::string name;
  std::string table;
  std::string database;
  ExpressionList arguments;
  std::vector<OrderItem> order_by;
  QueryPointer query;
  std::shared_ptr<const TypeName> type;
  std::shared_ptr<const WindowSpecification> window;
};

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_AST_EXPRESSION_H_

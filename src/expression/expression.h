#ifndef TWINLEAF_EXPRESSION_EXPRESSION_H_
#define TWINLEAF_EXPRESSION_EXPRESSION_H_

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "expression/evaluation_context.h"
#include "expression/function_id.h"
#include "types/data_type.h"
#include "types/value.h"

namespace twinleaf {
struct ScalarVector;
}

namespace twinleaf::expression {

class BatchEvaluator;
class Expression;
struct Function;
using ExpressionPtr = std::shared_ptr<const Expression>;
using ExpressionList = std::vector<ExpressionPtr>;

// MakeCall() refuses deeper trees. AND and OR take any number of arguments, so chains are flat.
inline constexpr int kMaxExpressionDepth = 200;

enum class ExpressionKind : uint8_t {
  kConstant,
  kColumn,          // row[index()]
  kOuterReference,  // context.outer_values[index()]
  kParameter,       // context.parameters[index()]
  kSubquery,        // context.subqueries evaluates subquery index() for the values of arguments()
  kCall,            // An operator or function; see MakeCall().
  kCast,            // Converts arguments()[0] to type().
};

// Bits that say what a tree contains.
enum Property : uint8_t {
  kUsesColumns = 1,
  kUsesOuterReferences = 2,
  kUsesParameters = 4,
  kUsesSubqueries = 8,
  kUsesStatementTime = 16,  // NOW(): constant in one statement, but not in a cached plan.
  kVolatile = 32,           // RAND(), SLEEP(): each evaluation may differ or has an effect.
  kNeedsSession = 64,       // DATABASE(): only an aggregator can evaluate it.
};

// MySQL's collation coercibility. The collation of the lowest one wins.
enum class Coercibility : uint8_t {
  kExplicit = 0,
  kImplicit = 2,
  kSystem = 3,
  kLiteral = 4,
  // Also of text that no text argument gives a collation, as from MD5() or DATE_FORMAT(). MySQL
  // gives it the connection's collation, which is that of any literal that it meets.
  kNumeric = 5,
  kNull = 6,
};

// A node of a bound, typed expression. It is immutable, so threads and plans can share subtrees.
class Expression {
 public:
  struct Definition {
    ExpressionKind kind = ExpressionKind::kConstant;
    DataType type;
    Coercibility coercibility = Coercibility::kImplicit;
    uint32_t index = 0;
    const Function* function = nullptr;
    ExpressionList arguments;
    Value constant;
    std::string label;
  };

  virtual ~Expression() = default;

  ExpressionKind kind() const { return definition_.kind; }
  const DataType& type() const { return definition_.type; }
  Coercibility coercibility() const { return definition_.coercibility; }
  uint32_t index() const { return definition_.index; }
  const ExpressionList& arguments() const { return definition_.arguments; }
  const Value& constant() const { return definition_.constant; }
  // The name of a column for EXPLAIN. Comparison and the wire format ignore it.
  const std::string& label() const { return definition_.label; }
  const Definition& definition() const { return definition_; }
  int depth() const { return depth_; }
  // Counts a shared subtree once for each use, and saturates.
  uint32_t node_count() const { return node_count_; }

  // kNone unless the kind is kCall.
  FunctionId function_id() const { return function_id_; }
  bool IsCall(FunctionId id) const { return function_id_ == id; }
  bool IsCall(const FunctionSet& ids) const { return ids.Contains(function_id_); }
  // Returns the canonical lower-case name of a kCall, and "" for other kinds.
  std::string_view GetFunctionName() const;

  // Returns whether the tree has any of the Property bits in `mask`.
  bool HasAny(unsigned mask) const { return (properties_ & mask) != 0; }

  // Evaluates the tree. `result` may be an element of `row`.
  Status Evaluate(RowView row, EvaluationContext& context, Value* result) const;

  // Evaluates the tree and calls AssignToColumn(). A quotient keeps its extra digits for a column
  // with a larger scale, as in MySQL.
  Status EvaluateForColumn(RowView row, const DataType& column, const AssignmentTarget& target,
                           EvaluationContext& context, Value* result) const;

  // Evaluates the tree as a condition, in which NULL counts as false.
  StatusOr<bool> EvaluateCondition(RowView row, EvaluationContext& context) const;

  // The inner evaluation step. Returns `scratch` or a value that outlives the call, and records a
  // failure in context.error. A quotient can have more digits than type().scale.
  virtual const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const = 0;

  // Computes the node for all rows of `batch`, or returns false. Only BatchEvaluator calls it.
  virtual bool ComputeBatch(BatchEvaluator& /*batch*/, ScalarVector& /*result*/) const {
    return false;
  }

 protected:
  explicit Expression(Definition definition);

 private:
  Definition definition_;
  uint8_t properties_ = 0;
  uint16_t depth_ = 1;
  uint32_t node_count_ = 1;
  FunctionId function_id_;
};

ExpressionPtr MakeConstant(Value value);  // Of type GetLiteralType(value).
ExpressionPtr MakeConstant(Value value, DataType type,
                           Coercibility coercibility = Coercibility::kLiteral);
ExpressionPtr MakeHexLiteral(std::string_view bytes);  // Of type DataType::HexLiteral().
// The column of a subquery has the `coercibility` of the expression that computes it.
ExpressionPtr MakeColumn(uint32_t slot, DataType type, std::string label = {},
                         Coercibility coercibility = Coercibility::kImplicit);
ExpressionPtr MakeOuterReference(uint32_t index, DataType type, std::string label = {});
ExpressionPtr MakeParameter(uint32_t index, DataType type);
ExpressionPtr MakeSubquery(uint32_t subquery_index, DataType type, ExpressionList arguments,
                           Coercibility coercibility = Coercibility::kImplicit);

// The label of a parameter that the plan cache substituted for a literal. MySQL converts some
// literals, but not the parameters of a prepared statement.
inline constexpr std::string_view kLiteralParameterLabel = "literal";

// MakeParameter() with kLiteralParameterLabel.
ExpressionPtr MakeLiteralParameter(uint32_t index, DataType type);

// CAST. A kVarchar target of length kLongTextLength means CHAR or BINARY without a length.
ExpressionPtr MakeCast(ExpressionPtr argument, DataType target);

// Binds an operator or function and infers the result type. The node
// keeps `arguments` as given, without visible conversions or constant folding. The errors are 1305
// (unknown function), 1582 (argument count), 1267 (collations) and 1436 (depth).
//
//   = <> < <= > >= <=>   + - * / div %   & | ^ << >> ~   xor not   neg (unary minus)
//   and(a, b, ...)  or(a, b, ...)  is_null(a)  is_not_null(a)  is_true(a)  is_false(a)
//   between(a, low, high)  in(a, item...)  like(a, pattern[, escape])  regexp_like(a, pattern)
//   case(condition, result, ...[, else])  simple_case(a, value, result, ...[, else])
//   collate(a, 'name')  convert_using(a, 'character set')  binary(a)
//   date_add(a, amount, 'unit')  date_sub(a, amount, 'unit')  extract('unit', a)
//   timestampdiff('unit', a, b)
//   trim(a[, removed])  ltrim(a[, removed])  rtrim(a[, removed])  locate(needle, a)
//   json_extract(a, path) for ->   json_unquote(json_extract(a, path)) for ->>   member_of(a, json)
//   get_user_variable('name', sample)  set_user_variable('name', a); `sample` gives the type
//
// Quoted arguments are string constants. NOT IN, NOT LIKE and IS NOT TRUE are not(...). The caller
// expands row comparisons. All other functions have their MySQL names.
StatusOr<ExpressionPtr> MakeCall(FunctionId id, ExpressionList arguments);
// The same for a case-insensitive `name` from a statement or an encoded expression.
StatusOr<ExpressionPtr> MakeCall(std::string_view name, ExpressionList arguments);

// Returns the AND of `conditions`, its only element, or null if it is empty.
ExpressionPtr MakeConjunction(ExpressionList conditions);
// The reverse. `condition` may be null.
ExpressionList SplitConjunction(const ExpressionPtr& condition);

// Returns the type, with the collation, in which `left = right` compares its operands.
StatusOr<DataType> GetComparisonType(const Expression& left, const Expression& right);

// Compares structure, types and constants.
bool AreEqual(const Expression& left, const Expression& right);

// Returns SQL-like text for EXPLAIN. A column without a label prints as #slot.
std::string FormatExpression(const Expression& expression);

// Calls `visit` for every node, parents first.
void VisitNodes(const Expression& root, const std::function<void(const Expression&)>& visit);

// Rebuilds a tree from the top. `replace` returns the substitute for a subtree, or null to keep the
// node and continue with its arguments. Types are inferred again above a substitute.
StatusOr<ExpressionPtr> Rewrite(const ExpressionPtr& root,
                                const std::function<ExpressionPtr(const ExpressionPtr&)>& replace);

// Returns an equivalent tree for one run of a statement, with constants in place of the subtrees
// that are the same for every row. It costs a few microseconds, and repays them on a scan of many
// rows: operands are converted once, and IN lists are sorted.
ExpressionPtr FoldInvariants(const ExpressionPtr& root, const EvaluationContext& context);

// Evaluates an expression without columns for the planner, which can run on an event loop. Fails
// instead of taking long.
Status EvaluateIfShort(const Expression& expression, EvaluationContext context, Value* result);

// The wire format. Evaluation checks the indexes of a decoded tree against the row and the context.
void WriteExpression(const Expression& expression, ByteWriter& writer);
StatusOr<ExpressionPtr> ReadExpression(ByteReader& reader);

// The same for the expressions of one program, which share `dictionary`.
class EncodingDictionary;
void WriteExpression(const Expression& expression, ByteWriter& writer,
                     EncodingDictionary& dictionary);
StatusOr<ExpressionPtr> ReadExpression(ByteReader& reader, EncodingDictionary& dictionary);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_EXPRESSION_H_

#ifndef TWINLEAF_SQL_AST_PROGRAM_H_
#define TWINLEAF_SQL_AST_PROGRAM_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "base/status.h"
#include "sql/ast.h"

// The body of a stored program. The parser has resolved all names of variables, cursors, conditions
// and labels to indexes.
namespace twinleaf::sql {

// What an embedded statement or expression needs in order to use the plan cache.
struct PlanInputs {
  std::vector<uint32_t> variable_slots;  // The variable of each parameter.
  std::string plan_key;                  // No other statement of the process has it.
};

struct EmbeddedExpression {
  ExpressionPointer expression;
  PlanInputs inputs;
};

struct EmbeddedStatement {
  std::shared_ptr<const Statement> statement;
  std::string text;
  PlanInputs inputs;
};

struct ProgramStep;
using ProgramSteps = std::vector<ProgramStep>;

// A condition that a handler names.
struct ConditionValue {
  // From the most specific to the least specific.
  enum class Kind : uint8_t { kErrorNumber, kSqlState, kWarning, kNotFound, kException };

  bool operator==(const ConditionValue&) const = default;

  Kind kind = Kind::kException;
  uint64_t error_number = 0;
  std::string sql_state = {};
};

struct ConditionHandler {
  std::vector<ConditionValue> conditions;
  bool exits_block = false;  // EXIT instead of CONTINUE.
  ProgramSteps body;
};

// BEGIN ... END
struct BlockStep {
  uint32_t label = 0;         // Each block and loop has its own.
  ProgramSteps initializers;  // Of its variables. `handlers` do not apply to them.
  std::vector<uint32_t> cursors;
  std::vector<ConditionHandler> handlers;
  ProgramSteps body;
};

// SET of one variable of the program, or DECLARE of several, for each of which `value` is
// evaluated.
struct AssignmentStep {
  uint32_t first_slot = 0;
  uint32_t slot_count = 1;
  EmbeddedExpression value;
};

// IF and CASE.
struct ChoiceStep {
  // They are evaluated in order, until one gives the index of a branch instead of NULL.
  std::vector<EmbeddedExpression> selectors;
  std::vector<ProgramSteps> branches;
  std::optional<ProgramSteps> default_branch;  // Unset for CASE without ELSE.
};

// LOOP, WHILE and REPEAT. A condition gives 1 or 0.
struct LoopStep {
  uint32_t label = 0;
  std::optional<EmbeddedExpression> while_condition;
  ProgramSteps body;
  std::optional<EmbeddedExpression> until_condition;
};

// LEAVE and ITERATE.
struct JumpStep {
  uint32_t label = 0;
  bool is_iterate = false;
};

struct CursorStep {
  enum class Kind : uint8_t { kOpen, kFetch, kClose };

  Kind kind = Kind::kOpen;
  uint32_t cursor = 0;                 // In Program::cursors.
  std::vector<uint32_t> target_slots;  // Of FETCH.
};

struct ReturnStep {
  EmbeddedExpression value;
};

struct ProgramStep {
  std::variant<EmbeddedStatement, BlockStep, AssignmentStep, ChoiceStep, LoopStep, JumpStep,
               CursorStep, ReturnStep>
      node;
};

struct ProgramVariable {
  std::string name;
  std::shared_ptr<const TypeName> type;
  // Of a parameter. INOUT sets both.
  bool is_input = false;
  bool is_output = false;
};

struct Program {
  std::vector<ProgramVariable> variables;  // The parameters are the first.
  uint32_t parameter_count = 0;
  std::optional<TypeName> result_type;  // Of a function.
  std::vector<EmbeddedStatement> cursors;
  ProgramSteps body;
  bool sends_results = false;  // One of its own statements can send a result set.
  // These describe its own statements, without the routines that they call.
  bool names_tables = false;
  bool writes_tables = false;
  // The databases, which can be empty, and the names of what it calls, including built-in
  // functions.
  std::set<std::pair<std::string, std::string>> function_names;
  std::set<std::pair<std::string, std::string>> procedure_names;
};

// Fails unless `statement` can run inside another one, as those of a function and of the procedures
// that it calls do.
Status CheckAllowedInFunction(const Statement& statement);

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_AST_PROGRAM_H_
